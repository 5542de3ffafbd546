# custody-1381: on one machine, the incident has a tail of seconds late in its minute (open)

**Found by** [three turns of the incident](../figures-before-0.7.0.md#the-incident-on-one-machine-in-turn-with-060) with seed 81109. `ba7f633f` had a reconnect p99 of 0.90, 3.8 and 3.0 s, and 0.6.0 had 2.0, 2.0 and 2.3 s.
Earlier turns with another seed, on another machine, had given 0.53 s for 0.6.0. A build of 0.7.0 with the spread placement had 0.59 to 0.66 s there, and 7.2 to 7.5 s at most.

**What is known.** In all six runs the slowest phone was due between seconds 45 and 60. In five, the slowest 1% waited mostly before dialling another custodian, and the slowest did so for 0.9 to 1.6 s at a time.
Phones with two custodians under a fault took under a second in four of the runs, so the faults alone are not the cause. The driver was at most 10 ms late at its p99, and relays and phones together used under 14 of the 32 cores.
In the worst run, relays refused 33,011 sends as `busy`. In the next worst, one turn of a relay took 1.15 s, and phones were told `checkpoint_stale` nearly twice as often as in the others.

**On the disk and in memory.** Seed 62417 was then played in turns, both ways. [Performance](../../docs/performance.md#the-incident-on-one-machine) has all the figures.

| reconnect p99 (longest) of each run, s | 0.6.0 | `0e53486da` on the disk, and `c21eb99ba` in memory |
| --- | --- | --- |
| On one disk | 3.8 (6.1), 0.96 (1.7), 3.0 (5.5) | 7.5 (9.9), 2.5 (4.2), 2.2 (3.5) |
| In memory | 0.54 (1.3), 0.53 (1.8), 0.57 (2.0) | 0.66 (1.3), 0.54 (1.4), 0.67 (1.7) |

On the disk, the slowest phones of both builds again waited mostly before dialling another custodian, and accepts were slow at all relays at once. In memory that step took them under 40 ms on average.
There, 0.6.0's accepts of over a second were nearly all at one relay, and `c21eb99ba` had one such accept in a run at most.

**Cause,** not traced. Our guess is still the one disk that all nodes and the history share. The same 0.6.0 with the same seed has the tail on the disk and not in memory, so it is not new in 0.7.0.
Stolen CPU does not explain it alone: runs on the disk had it while their cores waited only 3 and 9 s for their host, and one in memory had none with 1,109 s.
But the two sets ran on different machines, the build of 0.7.0 differed, and we have no times of the disk's syncs. Nor do we know why 0.7.0 was the slower on the disk in four of the six turns of both seeds.
With seed 81109 in memory, `ba24d4f7` had no such tail either, in one run: a p99 of 0.54 s, and 1.0 s at most.

[On separate machines](../where-the-time-goes.md#the-quarter-again), each with its own disk, `0012d5bd` also had lines at its relays in seconds 50 to 62, as the faults ended. In the better of two runs, those seconds had 75 of the slowest 250 phones, and the longest of them took 2.7 s. We do not know whether the cause is the same.

**Open.** No fix has been tried.
