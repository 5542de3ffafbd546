# phone-666: a backup could send an order behind the mail that had passed it

It came with the fix of [phone-431](phone-431-order-for-a-leaver-stops-his-mail.md), which added it to the promises as a case of `late`. **Found by** that fix's reviewer. Rank 3. No release had it.

**How it showed.** In an outage, mail passed an order for someone who had left the mission. The phone was lost before it reached a fresh relay, he returned, and a backup sent the order. It was marked `late`.

**Cause.** Only the lost phone's store knew of the passing.

**Fix.** Custodians keep marks without a lease. So nothing passes a copy before they keep the mark that it is given up. Each copy of the device seeks that mark before it sends an order, unless a fresh relay shows the grant's old edition. The backup's copy ends as `in_doubt`, and the case has left the promises.
That also ends [truth-664](truth-664-undated-order-under-a-new-edition.md) and [truth-762](truth-762-backup-sends-a-passed-undated-bundle.md).

**Not built.** To spare a process the search for its own orders would miss a machine that is rolled back with its memory.

**Tests.** `no_backup_sends_an_order_behind_what_has_passed_it`, `nothing_passes_an_order_whose_mark_is_not_kept`, and the scene `test_no_backup_sends_an_order_that_was_passed`.

**Cost.** An order takes one more round trip in an outage, or if its grant was signed anew while it waited. It then needs two of its sender's own custodians, and later mail for that member waits with it. A phone that has used up its marks lets nothing pass.

**Review.** On real programs, ten members each sent an order in an outage. With one relay of three or of six dead, all were accepted.
With two of six dead, four senders got no copy accepted, nor later mail for a member, as the cost says. Before the fix all ten reached every member whose custodians were up, and on 0.5.0 no order went in that outage. So it is a wait that 0.5.0 had too.
Not tried: a backup that holds an order already addressed, and meets a fresh relay whose directory lags behind the leaving.
