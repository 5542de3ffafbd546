# http-1250: the desk's orders crawl on a slow disk (open)

**Found by** CI at a load of about 200. The last of 88 orders was still unsent after 60 s, and the desk showed no trouble. With the test's folder on that disk it failed again in the same place. In `/dev/shm` it passed.

**Cause.** Our first guess was a call that hung. But the sending thread went on syncing the history now and then, and waited for the gateway's answer in some 85% of the samples. The gateway was in a sync in 197 of 356 samples, and a sync of that disk took 65 ms on average. The desk sends one part at a time, with two calls each (`courier/sending.rs`), and each call waits behind the commits of reports, pages and confirmations. Whether the gateway's earlier store was any quicker here was not measured.

**Open.** No fix has been tried. The gateway commits concurrent sends together, so the desk should hand over all waiting parts at once, in their order, and ask for `/v1/device` once a round.

**Test.** `nothing_is_lost_or_shown_twice_while_the_desk_the_gateway_and_relays_are_killed`, on such a host.
