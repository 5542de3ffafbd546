# restore-163: a forged placement hides a replacement from nodes that start from older folders

**Fixed:** [the nodes sign each placement](../floors.md), and so its number. Found by reading [leases that most nodes sign](../countersigned-leases.md), and shown on the logic.

**Cause.** The chain says whether a list is possible, and the placement's number which is the latest. A seized relay and a key in force can put the old list under a huge number. The replaced node is then a member again, which leads to [restore-161](restore-161-seized-member-leads.md).

**What we first thought would end it.** An order that the nodes sign, in place of the placement's number. Until then, copy the folders anew after a replacement, and retire the key.

**Test:** `a_seized_relay_and_a_key_in_force_cannot_hide_a_replacement_from_an_old_folder`.
