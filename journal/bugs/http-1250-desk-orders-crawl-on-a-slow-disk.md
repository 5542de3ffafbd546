# http-1250: the desk's orders crawl on a slow disk (open)

**Found by** CI at a load of about 200. The last of 88 orders was still unsent after 60 s, and the desk showed no trouble. With the test's folder on that disk it failed again in the same place. In `/dev/shm` it passed.

**Cause.** Our first guess was a call that hung. But the sending thread went on syncing the history now and then, and waited for the gateway's answer in some 85% of the samples. The gateway was in a sync in 197 of 356 samples, and a sync of that disk took 65 ms on average. The desk sends one part at a time, with two calls each (`courier/sending.rs`), and each call waits behind the commits of reports, pages and confirmations. Whether the gateway's earlier store was any quicker here was not measured.

**Halved.** The desk now asks for `/v1/device` once a round, and one write has a part's answer and the next part's offer. That leaves one call and one write of its own for each part, where there were two of each. The gain was not timed, and it is not enough: with 25 ms added to each sync, on a busy host, the last of 70 orders was still unsent after 60 s.

**Open.** Offering all waiting parts at once would need one write for all. We did not: if the gateway then died, none of them could be taken back with certainty, and each would leave when it returned. Concurrent calls would also lose the orders' order.

**Test.** `nothing_is_lost_or_shown_twice_while_the_desk_the_gateway_and_relays_are_killed`, on such a host.
