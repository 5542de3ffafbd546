# restore-82: a release misses mail that arrived while the time was ahead

**Found by** reading, as what was left of [restore-33](bug-restore-33-order-after-the-time-is-set-back.md), and then shown on the real programs.

**How it shows.** A phone sends a report while the network's time is five hours ahead. The time is corrected, and the phone is revoked.
`quarantine release --before now` commits, but the recipient gets nothing.

**Cause,** by reading. Relays compare the release's time with their own stamp of the arrival, which lies in the future. A second release should free the report once that time has come.

**Open.** No fix was tried. Relays would have to hear of the step, and know on which side of it each stamp lies.

**Test.** `test_a_release_frees_what_was_sent_while_the_time_was_ahead`, expected to fail.
