# custody-1340: five needless waits that one seed of each course had hidden

**Found by** `--scene triples`, whose seed 17 took 1.51 s against a bound of 1.5 after unrelated changes had given it another course. Of 280 further seeds five failed, one by 41 s.

| course | longest | cause | mended by | now |
| --- | --- | --- | --- | --- |
| Dead, then two restarts | 1.5 s | With no custodian up, nobody can say that one is back. The phone sat out a back-off of up to 2 s | A custodian that is not up is tried every 0.25 to 0.5 s for the first 20 s | 1.45 s |
| The same | 1.45 s | A dismissal as `starting`, and a connect that lost a race, still drew the long back-off | They count as *not up* too | 0.68 s |
| Cut, dead, a slow reboot | 1.6 s | The survivor's connect to the rebooting relay waited for TCP's next repeat, so it told no phone of the return | A relay that is called drops a connect of its own that has gone unanswered for a second | 0.99 s |
| Two dead, 3 s apart | 41 s | The vacancy came 2.9 s after the first death: up to a second each for the next ping, its answer and the next report | A suspect that has been silent for 1.5 s is out of touch, and that is reported at once | 1.2 s |
| A detour, two dead | 3.1 s | The second to die was the carrier, and a lone survivor needs a lease for each reconnect | A relay moves its detour off a peer that it has paired with | 1.8 s |
| The same | 1.8 s | Over a detour, a lease and a clearance take 0.3 s each, and came one after the other | A lone survivor asks for both at once, and replaces a waiting nonce that is too old for a phone | 1.48 s |

The last column is the longest of ten or eleven seeds.

**What failed.** To change the carrier only once it falls silent left 2.3 s: 0.4 to notice, 0.55 for two handshakes, 0.25 for the lease, and 0.8 for a feed and a clearance.

A lone survivor now also tells later phones at once if a lease is overdue.
That does not shorten *dead, then isolated*, which stays at 1.43 s: the first phones leave the isolated relay by their own patience of 0.9 s.

**Cost.** A phone that reaches no custodian makes about 70 connects to each in its first minute, for 40 before. A relay that has answered and is busy keeps the longer back-off.

**Test.** `incident::no_course_of_faults_that_forces_no_wait_costs_a_phone_over_a_moment`
