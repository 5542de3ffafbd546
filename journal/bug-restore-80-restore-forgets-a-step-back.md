# restore-80: a restore forgets that the time was set back

**Found by** reading, as what was left of [restore-33](bug-restore-33-order-after-the-time-is-set-back.md), and then shown on the real programs.

**How it shows.** A network runs five hours ahead, is backed up, corrected with `confirm-time`, and restored from that backup. Both faults of restore-33 are back:
`device replace --broken` does not deliver the phone's mail, and `grant renew` extends a mover's old edge. With a backup from after the correction, both are right.
The grants stay shortened, since that was a revocation, which relays save.

**Cause,** by reading. Only the authority's log has the step.

**Open.** No fix was tried. Relays could save the step as they save revocations. Until then, take a new backup after `confirm-time`.

**Test.** `test_a_restore_does_not_forget_that_the_time_was_set_back`, expected to fail.
