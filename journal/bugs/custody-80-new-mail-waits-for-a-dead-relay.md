# custody-80: new mail waits for a dead relay, beside one that lacks data

**Found by** reading, as what was left of [custody-7](custody-7-two-restarted-survivors.md), and then shown on the real programs.

**How it shows.** One custodian is dead. A new bundle is accepted, but its connected recipient hears only *delayed*, with `not_whole`, for the 25 or 40 s that the scenes wait. It takes one of these too:

- The other two restart, and one of them has an old disk that it notices, or an empty one.
- The death comes during a move, and the newcomer or the former custodian restarts. No disk has lost anything here. A restart of the remaining custodian did not stop the mail.

**Cause.** The two cannot rule out an earlier branch, or a cancellation, that only the dead relay has. [The manual](../../docs/relays.md#when-a-custodian-is-away) says that its return or write-off ends the wait.

**Open.** Beside an empty disk, delivering could hand over a cancelled bundle ([custody-49](custody-49-witness-vouched-for-cancellations.md)).

**Tried.** We let the two go on once the third has been silent for 10 s, whatever their disks, and kept only the check for cancellations. Two scripted tests in `two_survivors.rs` then failed:
beside an old or an empty disk, a new run went out though an earlier branch might be with the dead relay. The promise of order allows that only for a loss that no relay can notice, so we took it back.

**Why no rule at the relays can end it.** Take two histories. In one, the sender writes *before* and then *after*. In the other it is backed up after *before*, writes a bundle that only the dead relay and the lost disk have taken, is restored, and writes *after*.
The survivors, the sender and the recipient hold the same in both. The promise of order forbids delivering *after* in the second, so it has to wait in the first.

**The move is mended.** No disk has lost anything there, but none could show that. Now the zone *seems intact* if both of its disks say so:

- The newcomer's has a milestone from before the move. An empty disk has none, since a relay writes one only while all its partitions are whole. A new relay writes its first with its first lease, while it has no partition.
- The former custodian's milestone lists the partitions that it has left whole, or seeming intact. The list is written in the turn that saves the placement. Earlier releases ignore it.

We had expected to need a rule that the model explores. But that is only for a rule that makes a copy whole, and no note on a disk may do that: after a restore of the authority a relay can leave one tenure twice, and an old disk would show the first time.
So the notes feed only the rule for two restarted survivors, on which no verdict rests. The phone gets its mail after 10 s of the third's silence, and still hears *delayed*.
To infer the list from the milestone's epoch fails when a zone has two former custodians, or once the former one has written a later milestone.

**Tests.** `test_new_mail_comes_after_a_death_and_a_restart_during_a_move`, and those in `coverage.rs`. `test_new_mail_comes_beside_a_dead_relay_and_one_that_has_lost_data` is expected to fail.

[Why it stays](../forced-standstills.md).
