# Orders under a lost joining passed a roster, were dropped, or held their edge

**Found by** reading the journal's admitted limits, and shown by an independent tester.

**How it showed.** After a rollback that nobody noticed, an order reached someone whose pending joining was lost, though a roster had left her out. A sender who had seen that
joining submitted its next order for ever, ahead of all other mail. And after an ordinary restore, an order to a server that then joined its 65th mission was dropped as `not_member`.

**Cause.** A relay could not tell why a grant lacks a mission's tag: because the recipient is no member, or because the list is cut short for a recipient in over 64 missions.
It guessed from the time of the last restore, which was wrong both ways.

**Fix.** A grant now says whether it lists all of its recipient's missions. If so, an unlisted order ends as a notice, once a checkpoint from after its arrival shows the grant to be current.
Such an order is also stored, rather than refused, once it is 5 s old, so that its edge goes on. If the list is cut short, an order from before a restore waits, and is not destroyed.

**Tests.** `an_order_whose_joining_an_unnoticed_rollback_has_lost_is_not_handed_over_and_holds_up_nothing` and `an_order_from_before_a_restore_is_kept_while_its_grant_is_too_short_to_tell`.

**What is left.** If the lost joining is the *sender's*, and an explicit grant keeps the edge open, her order is delivered. A sender need not be a member, and neither the order nor the relay records that she
was one, so it cannot be told from any other such order. `mission leave` stops it. The same holds for a recipient in over 64 missions after an unnoticed rollback.

**Cost.** Three bytes in each grant. An order that waits in doubt holds its edge until it expires, or its sender joins the mission.
