# wake-1: one hung push service delayed wakes through the others

**Found by** an independent tester of the field's use.

**How it showed.** With 300 phones at each of two services, one of which hung, the last healthy wake of an urgent order took 75 s.

**Cause.** A relay had 16 callers for all services. The bridge kept each waiting until the relay gave up, however often that service had hung.

**Fix.** Two bounds, since a relay cannot tell services apart and an operator's own webhook has no bridge. A relay counts a call among its 16 only for the first 250 ms, and allows 256 in all. The bridge lets a call wait 1 s for one of a service's 64 turns. Once one has waited in vain, the next are refused at once, until half of the turns are free.

**Test.** `test_hung_push_service_delays_other_wakes.py`.

**Considered and dropped.** Refusing at once whenever the turns are taken would put a healthy service's wakes off by a shift when several relays share a bridge. More callers alone do not do: 250 hung calls a second for 35 s are 8,750.

**Cost.** Each call starts a thread, as a child of one whose descriptor table has no phone's socket. An own webhook that hangs for many tokens can still fill the 256.

**Review.** Only read. No find.
