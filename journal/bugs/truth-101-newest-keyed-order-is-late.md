# truth-101: with no standby and no fault, the newest keyed order came marked `late`

**Found by** an independent tester of the clients.

**How it showed.** With failover on, after six quiet minutes, a server sent keyed order 17 to a mission and 18 to one member. 18 came marked `late`, so 17 counted as the last word.
After the same wait, a server's first order for a mission that it had joined 2 s before came with no mission.

**Cause.** A header signed the early bound of the time, which falls behind by 1% of the last reading's age. That was corrected only above 10 s.
One process had just read the time, and the next counted from the saved reading, so it signed 3.6 s earlier. Since truth-68, a recipient takes that for a standby's repeat.

**Fix.** A bundle signs the counted time. At first only orders always did, which caused [truth-132](truth-132-correction-is-signed-before-its-order.md). With failover on, the store also keeps the last signed time, and no process signs an earlier one.

**Dropped on paper.** A flag on repeats would be exact, but release 0.3.0 refuses an envelope with a flag that it does not know.

**Tests.** `a_keyed_order_is_not_signed_before_the_one_that_it_follows`, `an_order_is_not_signed_early_for_the_age_of_a_reading`, and the heavy scene `test_orders_are_signed_in_turn_after_six_quiet_minutes`.
A tester of the core found the same cause with a standby's new order and with a repeat. Those heavy scenes are in `test_old_readings.py`.

**Cost.** One more small record for most bundles. With failover on, one more write in each send's transaction.

**Not covered, by reading.** After the network's time is set back, a keyed order that has no close time can be marked `late` for the length of the step.
