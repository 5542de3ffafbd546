# custody-223: backlogs of small bundles held an urgent order up

**Found by** an independent tester of the relays' links.

**How it showed.** With 2 Mbit/s between zones and backlogs of 4,000-byte bundles, another phone's urgent order took 30 s to be accepted.

**Cause.** Only bodies over 4 KiB took turns. Smaller ones went straight into the link's one queue, however many a sender had.

**Fix.** Each sender may send 256 KiB of small frames past the lines, and 33 KiB a second after that. Each frame counts as at least 1 KiB. The rest takes turns like long bodies, for copies and for forwards across zones. Frames share a mark until they add up to 4 KiB.

**What the fix broke.** A route that becomes 300 ms longer passes for a queue, so the window shrinks, and a busy sender's live traffic fell behind. `a_slow_link_under_that_load…` failed with an accept of 1,336 ms.
While small frames wait, 256 KiB may now be on their way whatever the window. The worst of its 96 seeds is then 864 ms. On a link of 2 Mbit/s that is a queue of a second.

**Dropped on paper.** By the time that a link's lag shows, a sender's whole window is in the socket. To pace all small frames would put every phone behind the window.

**Test.** `test_backlogs_of_small_bundles_hold_up_urgent_orders.py`.

**Cost.** A sender of over 33 bundles a second is now subject to the link's window. Its throughput has not been measured.

**Review.** Bursts of 500 to 5,000 small bundles, with 0 and 80 ms round trips between zones, were each accepted in under a second. The load of the machine varied too much to compare that with the unfixed programs.
