# custody-80: new mail waits for a dead relay, beside one that lacks data

**Found by** reading, as what was left of [custody-7](custody-7-two-restarted-survivors.md), and then shown on the real programs.

**How it shows.** One custodian is dead. A new bundle is accepted, but its connected recipient hears only *delayed*, with `not_whole`, for the 25 or 40 s that the scenes wait. It takes one of these too:

- The other two restart, and one of them has an old disk that it notices, or an empty one.
- The death comes during a move, and the newcomer or the former custodian restarts. No disk has lost anything here. A restart of the remaining custodian did not stop the mail.

**Cause.** The two cannot rule out an earlier branch, or a cancellation, that only the dead relay has. [The manual](../../docs/placement.md#when-a-custodian-is-away) says that its return or write-off ends the wait.

**Open.** Beside an empty disk, delivering could hand over a cancelled bundle ([custody-49](custody-49-witness-vouched-for-cancellations.md)).

**Tried.** We let the two go on once the third has been silent for 10 s, whatever their disks, and kept only the check for cancellations. Two scripted tests in `two_survivors.rs` then failed:
beside an old or an empty disk, a new run went out though an earlier branch might be with the dead relay. The promise of order allows that only for a loss that no relay can notice, so we took it back.

**Not tried.** In a move no disk has lost anything, but none can show that. A newcomer has no note that it was ever whole, so it looks like an empty disk. A former custodian knows only in memory that it left whole.
Each would need a record on its disk that the witness covers, a field in its answer to a merge, and a rule in `coverage.rs` that the model has explored.

**Tests.** `test_new_mail_comes_beside_a_dead_relay_and_one_that_has_lost_data` and `test_new_mail_comes_after_a_death_and_a_restart_during_a_move`, expected to fail.
