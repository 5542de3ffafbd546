# After the time was corrected, the next bundle had the wrong expiry

Ended by its root cause: see [time that never goes back](../time-never-goes-back.md). What follows is the earlier state.

**Found by** an independent tester of clocks.

**How it showed.** The network's clocks were set 25 minutes forward. A phone's next bundle was *accepted* with an expiry 900 s in the past. With an hour set back, one that was valid for 8 s was delivered after 20.

**Cause.** A bundle is dated when it is queued, by counting on from the last contact. It left in the link's first flight, before the Welcome that overturned that count.

**Fix.**

- No new position leaves before the link's Welcome has borne out the time.
- If the time has been set, bundles that have never left are dated anew and sealed in a new run (`outbox/redating.rs`). One with a deadline keeps it. Other processes take the correction from the store.
- A relay resets its devices' links when its time jumps, so that those who stay connected hear of it.

**Tests.** `corrections::` in the device's rules.

**Dropped on paper.** Moving expiries with every jump. To a phone, a jump forward looks just like its own machine having been paused, and old orders would then gain validity. So it counts only if the phone's wall clock had the new time all along. Otherwise the bundle keeps its expiry, and its sender hears `expired`, not *accepted*. Across a reboot, only a bundle that seems to come from the future is mended. A step within the 1% that drift explains is not noticed.

**Cost.** Over TLS a new bundle leaves one round trip later, and it waits while the relay's time is doubted.

**Found in review.** A wrong step ahead was ignored, and its correction was not, which took an hour off a waiting bundle. The device now remembers the last step that it has not followed
(`corrections::a_wrong_step_and_its_correction_cut_no_validity`).

**Still open.** If the phone's wall clock was as wrong as the network's, a step forward cuts its queued bundles' validity. Both ends hear `expired`.
The phone's clocks and the Welcome are then exactly those of a machine that was paused and had its clock set afterwards, where following the step would deliver an order that has expired. So no rule on the phone can serve both.
It would take checkpoints that sign the sum of all steps, which was not built. A relay's word would not do, as a seized one could then lengthen validities.
The scene `test_a_step_forward_cuts_no_validity_though_the_phones_clock_was_wrong_too` is expected to fail.
