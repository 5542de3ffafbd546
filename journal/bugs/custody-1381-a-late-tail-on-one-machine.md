# custody-1381: on one machine, the incident has a tail of seconds late in its minute (open)

**Found by** [three turns of the incident](../figures-before-0.7.0.md#the-incident-on-one-machine-in-turn-with-060) with seed 81109. `ba7f633f` had a reconnect p99 of 0.90, 3.8 and 3.0 s, and 0.6.0 had 2.0, 2.0 and 2.3 s.
Earlier turns with another seed, on another machine, had given 0.53 s for 0.6.0. A build of 0.7.0 with the spread placement had 0.59 to 0.66 s there, and 7.2 to 7.5 s at most.

**What is known.** In all six runs the slowest phone was due between seconds 45 and 60. In five, the slowest 1% waited mostly before dialling another custodian, and the slowest did so for 0.9 to 1.6 s at a time.
Phones with two custodians under a fault took under a second in four of the runs, so the faults alone are not the cause. The driver was at most 10 ms late at its p99, and relays and phones together used under 14 of the 32 cores.
In the worst run, relays refused 33,011 sends as `busy`. In the next worst, one turn of a relay took 1.15 s, and phones were told `checkpoint_stale` nearly twice as often as in the others.

**Cause,** not traced. Our guess is the one disk that all nodes and the history share. With its data in memory, `ba24d4f7` had no such tail in one run of the same seed: a p99 of 0.54 s, and 1.0 s at most. But the build and the machine differed too, so that does not prove it.

[On separate machines](../where-the-time-goes.md#the-quarter-again), each with its own disk, `0012d5bd` also had lines at its relays in seconds 50 to 62, as the faults ended. In the better of two runs, those seconds had 75 of the slowest 250 phones, and the longest of them took 2.7 s. We do not know whether the cause is the same.

**Open.** No fix has been tried.
