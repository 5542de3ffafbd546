# truth-79: cancellations slow another sender's mail

**Found by** an independent reviewer of the fixes to restores.

**How it showed.** On a link of 30 kB/s with a round trip of 0.6 s, a phone downloaded 600 kB from one sender while another cancelled a small order every 3 to 5 s. It took 66 to 71 s, in three runs. It took 30 s without the cancellations, and 30 s with them on a build from before commit 04151f71.
The bundle arrived every time. At 8 kB/s every answer was *yes*, and nothing was slowed.

**Cause.** Each cancellation that is answered *maybe* resets the recipient's link (`fence/mod.rs`).

**Fix.** A socket that also holds other mail gets 3 s to drain before it is reset. The relay keeps its statements about that recipient back meanwhile, so the sender hears *pending*, and after *maybe* still nothing leaves.
A socket that holds only the cancelled bundle is reset at once, as before. Never resetting was the alternative, and would leave the sender with no answer for as long as a phone without signal keeps its link.

**Cost.** A bundle that a reset might still have stopped in such a socket now arrives. Its answer was *maybe* either way.

**Tests.** `a_socket_that_holds_other_mail_too_may_drain_for_a_while_and_the_answer_waits`. The scene `test_cancellations_do_not_slow_another_senders_mail` allows the download 45 s, and passes.
