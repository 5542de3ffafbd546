# Elections beside slow disks and long commands

## A slow disk

The leader's zone dies while one of the other two nodes takes 2 s for a sync. Every commit now needs that node. The first lease came after 26.6 s, and deliveries paused for 21.

| step | it took | why | now |
| --- | --- | --- | --- |
| The vote | 8.4 s, two terms | Raft counts its timeout from before the vote is saved, so the voter stood for election itself. Votes also shared the probes' link, which is given up after 4 s | A node neither asks for a pre-vote nor grants one for 0.5 s after it has saved a vote. Votes use the heartbeats' link |
| The won vote | A sync | Raft saves the vote again, as *committed* | It goes with the next write. It rules out no other vote, and no node leads again by it after a start |
| Raft's first entry, and a second blank one | 8.1 s | The second showed that all earlier entries were applied | It is gone |
| The reign's first entry | Two syncs | It waited for that, and then for a sync under way | If only checkpoints are unapplied, the reign begins at once. A slow disk waits an eighth of a sync for a short batch to fill, so both share one |
| `SkipNumbers` | Two syncs | The first checkpoint waited for it | After a mere election it goes with that checkpoint |
| Each step | A second sync | Probes of the log, and notes of the other nodes' positions, kept the disk busy | Probes wait a sync longer, and on a slow disk the notes go with the next write |

Three syncs in turn are left: the vote, the first entries and the first checkpoint. Before them the slow node finishes up to two for the dead leader. The hearing still follows the reign's first entry, and precedes the first lease.
A relay that waits for that entry now gets a nod, or it would leave and miss the first checkpoint.

| the longest time without a delivery, on a busy machine | |
| --- | --- |
| The simulator, twelve seeds (the longest delivery) | 3.4 s |
| `bench/zones/run slow_election --mbit-s 0`, without its revocations during the outage, one run | 3.7 s |
| With them, when the disk waited only after a term's first entry | 8.8 and 15 s |
| With them, one run | 10.3 s |

The benchmark revokes a phone 3 s after the death. That request is kept, and must be weighed and held before the first lease, in entries of its own. We had overlooked that, and it is why the wait to fill a sync now applies to any short batch.
It did not bring that case near 4 s. [The last section](#a-revocation-during-that-election) has what did.

Not built:

- The hearing before the first entry is applied, so that all goes in one batch. It saves no sync over the above, and `Hearing::close` rests on that order.
- A reign that begins ahead of any entries. It reads the latest revocation and the operators at its start. So an election that meets an operator's command takes one sync more.
- A file of its own for the vote. It would gain only on a disk that does two slow syncs at once.

The simulator's Raft had no vote, and a slow disk that was always busy. It now has both as they are, and its scene has one slow node, as the benchmark does. With both survivors slow the syncs above do not overlap, and the pause is longer.

## A long command

Raft's frames went through the thread that applies commands. A command of several seconds stopped the heartbeats, and the followers elected another leader, whose first revocation then waited a whole lease out.

| option | why, or why not |
| --- | --- |
| All sockets on one thread, and the logic behind a channel | The logic asks for backlogs and arrival times in every turn |
| A port of its own for Raft | Operators would have to open it |
| **A second reactor, which takes each Raft link over after its handshake** | Chosen |

A new incoming link still waits for the busy thread, so each node keeps its links open ahead of need. That also spares an election two round trips. A probe waits a second at most for the logic, since its silence ends all links to that node.

Raft no longer notices a leader whose logic hangs for good. Such a leader counts as serving no relay, and hands over after 30 s, by the rule for one that relays cannot reach.

## Review

**The won vote.** openraft's `save_vote` says that the vote must be on the disk before the call returns, so the deferred write breaks the letter of its contract. We read what 0.10.2 does with the *committed* flag after a start. Read that again when openraft is upgraded.

| a crash leaves | what follows |
| --- | --- |
| The leader's own vote, without the flag | `Engine::startup` strips that flag anyway. Answers to votes are adopted without it, so the node cannot lead that term again |
| A follower's vote, without the flag | It still binds, since no vote lies between the two forms. But the node no longer waits a Raft lease out before it votes. Only openraft's lease reads rely on that wait, and **the authority must not use them**. Each checkpoint goes through the log |
| Entries of that term | The flag is written ahead of them, in the same batch |

The other nodes remember only what a node has reported as saved, so a lost flag does not pass for a rollback.

**The early reign.** Relays are judged only once the reign's first entry is applied, which follows all earlier entries, and no checkpoint is proposed before half of them are heard.
The wait for old leases now starts a sync earlier, but still after a majority has voted. An old leader can commit nothing that it proposes after that, and a lease's age counts from its nonce, which is older than the proposal.

**The late `SkipNumbers`.** Numbers are drawn when an entry is applied, so none precedes it. One reader does mind, which is [restore-1241](bugs/restore-1241-skipped-numbers-count-as-rows.md).

**Idle links.** Votes use a link that may be idle for days. TCP's keepalive, every 30 s, holds it open in firewalls.

## A revocation during that election

A kept request had to be applied as a hold before the first checkpoint was proposed: a fourth sync. Relays got no nod meanwhile, left the leader, and missed that checkpoint: a fifth.
But a checkpoint takes its revocations from the state when it is applied. So one that is proposed behind the hold has it, and the reign may open as soon as the last hold is *proposed*.

- Other operators' requests still wait until it is applied, since a hold can stop their keys.
- A hold that closes everything, and a request of which only the words are here, keep the old order.
- Relays get a nod while a hold is on its way.

| the longest delivery, `--scene slow-election-and-theft`, 24 seeds | |
| --- | --- |
| The checkpoint is proposed one turn after the hold | 5.6 s. The simulated disk had begun its sync |
| In the same turn | 3.7 s, as without a revocation. After other changes, one seed took 4.04 s |

In that seed a relay dialled the dead leader twice in a row, once on a follower's word and once in its turn, and so reached the new one late. A node that has just failed now loses its turn.

On real processes, `bench/zones/run slow_election --mbit-s 0` had no delivery for 4.8 s, in one run, for 10.3 before. That is over the target of 4 s, and a second more than the one run without a revocation. Where that second goes is not traced.
