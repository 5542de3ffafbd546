# Silent callers delayed a phone that had a pass

**Found by** an independent tester, who followed up a limit that the journal admitted.

**How it showed.** With 1,500 silent connections a second at each relay, a known phone took 4 s to catch up, and not 0.1 s.

**Cause.** A listener has 2,048 places for handshakes, and gave each caller 2 s before it had to make way. So it accepted about 1,000 a second, and the phone waited in the kernel's queue, where its pass could not be seen.

**Fix.** A caller that has not finished its first message makes way after 0.1 s. That matters only while all places are taken.

**Test.** `a_silent_caller_makes_way_long_before…` in `net`.

**Cost.** In such a flood, a phone on a very slow link has until 2,048 later callers have come to get its first message through. More than 20,000 silent callers a second still queue up.
