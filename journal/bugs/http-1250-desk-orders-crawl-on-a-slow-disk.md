# http-1250: the desk's orders crawl on a slow disk

**Found by** CI at a load of about 200. The last of 88 orders was still unsent after 60 s, and the desk showed no trouble. With the test's folder on that disk it failed again in the same place. In `/dev/shm` it passed.

**Cause.** Our first guess was a call that hung. But the sending thread went on syncing the history now and then, and waited for the gateway's answer in some 85% of the samples. The gateway was in a sync in 197 of 356 samples, and a sync of that disk took 65 ms on average. The desk sends one part at a time, with two calls each (`courier/sending.rs`), and each call waits behind the commits of reports, pages and confirmations. Whether the gateway's earlier store was any quicker here was not measured.

**Halved.** The desk now asks for `/v1/device` once a round, and one write has a part's answer and the next part's offer. That leaves one call and one write of its own for each part, where there were two of each. The gain was not timed, and it is not enough: with 25 ms added to each sync, on a busy host, the last of 70 orders was still unsent after 60 s.

**Measured** with a library that sleeps 25 ms in every sync. One commit of a device takes five syncs, and each order waited for about eight commits of others, so orders left 1.1 s apart.

| option | why, or why not |
| --- | --- |
| Concurrent calls, which the gateway commits together | They lose the orders' order |
| Let sends pass the gateway's other commits | An order would still cost a commit, and reports would wait instead |
| Fewer syncs in a commit | It would help every device, but they are what lets a store outlast a lost block |
| **One call for all that wait, which queues all or none** | Chosen, for tickets too. If the gateway refuses a batch, the desk halves it |

A part that has been offered cannot be taken back with certainty, which had kept us from batches. So after a start or any failure the desk offers one part, and more only once that is answered. Several are in doubt only if the gateway fails in the midst of a burst.

| the test of kills, one run each | before | after |
| --- | --- | --- |
| 25 ms a sync | failed after 106 s | passed in 77 s |
| 50 ms a sync | not run | failed after 159 s |

At 50 ms the desk had handed every order over, and the last was delivered to all four phones. The test's own phones then had not acknowledged it within a minute. Each sends and confirms one bundle at a time, and was in a sync nine tenths of the time.

**Tests.** `waiting_orders_leave_together_and_only_one_is_offered_to_a_failing_gateway`, `a_batch_is_queued_whole_and_in_order_or_not_at_all`.
