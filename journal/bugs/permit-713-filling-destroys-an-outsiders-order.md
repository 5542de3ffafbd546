# permit-713: giving a mission `--members` destroys an outsider's accepted order

**Found by** an independent tester of clients' histories.

**How it showed.** A server that is no member sends to a mission by an explicit grant, and the order is accepted. `mission set --members all` or `zone:north` follows, with the recipient still a member and the edge still open. He gets a `not_member` notice in place of the order. The orders of a lead and of a plain member come.

**Cause.** From reading: a grant lists a filled mission only if its sender leads it. `Gate::check_order` takes an order that its grant no longer lists for one whose joining a restore has lost. The fix of [permit-207](permit-207-change-of-lead-destroys-orders.md) saves only what was admitted as a member's order.

**Fix.** A grant that is older than the fill says in `joined` until when its sender could write to the mission from outside, if its recipient is still in it. The gate releases an outsider's order that a relay took before then. The recipient reads the same entry, and shows the order with no mission. The entry admits nothing, and saves no order that was admitted as a member's, so a lost joining ends those as before.

**Not chosen.** `not_led` for outsiders. It would hide a sender's lost joining, and release a new order that a relay stores only to end it as a notice.

**Tests.** `test_filling_a_mission_destroys_an_outsiders_order.py`, and `filling_a_mission_keeps_only_the_orders_that_an_outsider_gave_before`.

**What is left, by reading.** The time is 5 s after the last `--members`. An order that a relay accepts later under the old edition still ends as `not_member`, and so do the pieces of a file that come later.

**Cost.** About 22 bytes on each such grant, and 8 more in a relay's memory for each mission of a grant.

**Review.** On real programs, no new order of an outsider came: sent at once, after a repeated `--members`, from a stale device, or queued before the fill. The old one reached no leaver, dropout or newcomer. **One case is still lost,** in three runs of three: the recipient drops out by its zone and returns before it collects. By reading, `came_with_fill` takes that return for a first arrival. No fix was tried, and it has no test.

Also by reading, a repeated `--members` moves the time. An outsider's later order that was stored only to end as a notice could then be handed over, with no mission.

**Since 0.7.0.** What was left is ended by [stored grounds](../stored-grounds.md).
