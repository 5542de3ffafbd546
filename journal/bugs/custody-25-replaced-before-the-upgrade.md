# A phone that was replaced before the upgrade was passed by its successor

The scene with an earlier release is now `upgrade::restrictions::a_broken_phones_mail_comes_before_its_successors`, on [a sample](../floor.md).

**Found by** a reviewer of the fix for a broken phone's order.

**How it shows.** Under 0.3.0, Ana sends 0 to 4 and her phone is replaced with `--broken`. The network is upgraded, the new phone sends 5, and the recipient then gets 0, 5, 1, 2, 3, 4.

**Cause.** A grant names the earlier phone's grant when it is signed, but the upgrade raises no grant's number. So relays keep the copy that they have until it is renewed.

**Fix.** A relay takes a grant that names an earlier phone's in place of the same edition that does not. It fetches all papers at each start. Relays are upgraded first, though, so the feed now says whether its grants
name earlier phones, and a relay fetches everything again when that changes. Renumbering such grants would have needed a log entry and a pass over all grants.

**A mistake.** At first the empty feed that answers each report counted as one of 0.3.0, so nearly every change made all relays fetch everything again. `upgrade::missions::the_missions_of_a_live_network_go_on` showed it.

**Cost.** One more fetch of the directory by each relay, at the authority's upgrade. Until that is done, mail comes in the order of 0.3.0.

**Scene.** `test_also_when_the_phone_was_replaced_before_the_upgrade`.
