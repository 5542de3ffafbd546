# http-730: a connected gateway went on naming a hold that had ended

**Found by** an independent tester of the clients. Rank 2.

**How it showed.** A gateway connects while an edge with mail is suspended, and `GET /v1/events` says `"held": ["ana"]`. The edge is resumed and the bundle comes, or it is revoked, or a quarantine is discarded. Every later page still names her, for all of 40 s in each of three runs. A restart ends that.

**Cause.** The list is that of the link's last verdict, and a relay gives one only when it is asked. The app asks again after a held sender's bundle or notice (`follow_link`), and the gateway does not.

**Fix.** The device library asks again while its last verdict names a hold (`inbox/recheck.rs`): after a second, and then ever more rarely, down to once in 30 to 60 s. A bundle or a new grant on a held edge brings the next question forward. The last verdict stands meanwhile, so no `Delayed` or `CaughtUp` is repeated. The app's own rule is gone.

**Cost.** A connected device with held mail costs its relay up to two verdicts a minute. One with none, or with a budget, never asks. A discard can take a minute to show, and 10 ms for each held edge if that is longer.

**Left.** A hold that begins during a connection is named only by the next verdict.

**Test.** `test_gateway_names_a_hold_that_has_ended.py`.

**Review.** On real programs, two holds ended in turn, one with a relay dead. `held` was right within about a second. A discard was not tried.
