# truth-79: cancellations slow another sender's mail

**Open.** No fix has been tried.

**Found by** an independent reviewer of the fixes to restores.

**How it showed.** On a link of 30 kB/s with a round trip of 0.6 s, a phone downloaded 600 kB from one sender while another cancelled a small order every 3 to 5 s. It took 66 to 71 s, in three runs. It took 30 s without the cancellations, and 30 s with them on a build from before commit 04151f71.
The bundle arrived every time. At 8 kB/s every answer was *yes*, and nothing was slowed.

**Cause.** Each cancellation that is answered *maybe* resets the recipient's link (`fence/mod.rs`).

**Suggested fix.** None was proposed.

**Test.** The scene `test_cancellations_do_not_slow_another_senders_mail`, which is expected to fail.
