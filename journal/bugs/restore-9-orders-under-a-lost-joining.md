# Orders under a lost joining passed a roster, were dropped, or held their edge

**Found by** reading the journal's admitted limits, and shown by an independent tester.

**How it showed.** After a rollback that nobody noticed, an order reached someone whose pending joining was lost, though a roster had left her out. A sender who had seen that
joining submitted its next order for ever, ahead of all other mail. And after an ordinary restore, an order to a server that then joined its 65th mission was dropped as `not_member`.

**Cause.** A relay could not tell why a grant lacks a mission's tag: because the recipient is no member, or because the list is cut short for a recipient in over 64 missions.
It guessed from the time of the last restore, which was wrong both ways.

**Fix.** A grant now says whether it lists all of its recipient's missions. If so, an unlisted order ends as a notice, once a checkpoint from after its arrival shows the grant to be current.
Such an order is also stored, rather than refused, once it is 5 s old, so that its edge goes on. If the list is cut short, an order from before a restore waits, and is not destroyed.

**Tests.** `an_order_whose_joining_an_unnoticed_rollback_has_lost_is_not_handed_over_and_holds_up_nothing` and `an_order_from_before_a_restore_is_kept_while_its_grant_is_too_short_to_tell`.

**The rest.** An order still passed if the lost joining was the *sender's*, or the recipient was in over 64 missions after an unnoticed rollback. Both had one cause: an outsider may write to a mission too,
and nothing recorded which kind an order had been. Now the first custodian notes that the grant showed both ends as members, and the note goes with every copy. Such an order needs a grant that still does,
and even a shortened list has the missions that both ends share. The sender cannot say it in the envelope, since release 0.3.0 refuses a flag that it does not know.

**Tests of that.** `a_members_order_ends_with_either_ends_lost_joining_and_an_outsiders_does_not`, and the scenes for a sender's joining and for 65 missions.

**What cannot be told.** An order that reaches a relay only after the loss, or only relays that never heard of the joining, is an outsider's bundle in every respect, and is handed over as one, with no mission.

**Cost.** Three bytes in each grant and in each copy of an order, and one bit in its record. An order that waits in doubt holds its edge until it expires, or its sender joins the mission.
