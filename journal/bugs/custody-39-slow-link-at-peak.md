# custody-39: a relay's slow link holds others' sends up for over a second

Ended by [asking senders for what was forwarded there](../busy-threads.md#a-custodian-that-turns-slow).

**Found by** the simulator, when the scenes `slow-middle-disk` and `slow-middle-link` went back into the tests.

**History.** Both had been tests at a bound of 1 s. They were then given 2,400 bundles a second, and taken out, with the bound raised to 1.5 s and the disk mended before the end.
Now they run as they first did, and again under that load, all at 1 s and with nothing mended. Three of the four pass their 12 seeds.

**How it shows.** In `busy-slow-middle-link`, 12 of 60 seeds have an accept that takes over 1 s, and the worst took 2.03 s. So 1.5 s did not hold either. The p99 was 646 ms. Nothing is lost, and nothing false is said.

**Likely cause,** from the code and the times, and not traced. The late accepts are near 1.05 or 1.27 s, about two of the slow round trips. A relay that is no custodian forwards to the one in its own zone until two pings have shown
that one to be slow, and what it has forwarded by then pays for the way there and for the copy's way on.

**Test.** `a_slow_link_under_that_load_costs_others_under_a_second`.
