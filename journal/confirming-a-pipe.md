# `recv` into a pipe confirms nothing

**The problem.** `recv` erased a line once the pipe was empty. But every language reads ahead into a buffer. A reader in Node that stored 3 of 100 reports and crashed lost 97, with failover on too, and the sender heard *delivered*.
Nothing that a writer can observe of a pipe says that a line is stored. So the reader must say it: each line has a `number`, and `postern confirm NUMBER` erases up to it. `POSTERN_CONFIRM=printed` keeps the old way for scripts that lose nothing by it.

**Outcomes** were the hard part. They are lost in the same buffer, but the store numbers them apart from the inbox, and replaces one when a later word comes.

| option | why not |
| --- | --- |
| Confirm them when read, as before | The same loss, of the words that say an order never arrived |
| A second kind of confirmation | Every reader would need two cursors, and most would forget one |
| One number made of both counters | It would not fit the 53 bits that JavaScript reads, and would change from one `recv` to the next |
| A ledger of printed lines beside the store | A second store, with names in the clear |
| **Move an outcome to the end of the inbox before it is printed** | Chosen. It is one transaction, and the line then has a lasting number like any other |

So `held` and the word that replaces it are two lines, in their order. The library offers the same (`number_outcomes`, `next_numbered_events`), for any face that confirms by one number.

A review found that an application on the same folder could not confirm such an outcome, since its event has no number: it came at every start. `confirm_outcomes` now erases one that is first in the inbox.

A terminal and a file are as they were: the one has a person behind it, and the other is synced.

**Times,** in the dev profile on a busy machine. `recv` printed 10,200 stored bundles in 0.35 to 0.60 s. A `confirm` took 35 to 51 ms beside them, most of it the start's survey of the store, so a reader should confirm batches.
With failover on, 20,000 bundles of 2 KB came in 2.7 s with none confirmed, and 10,200 outcomes in 2.1 s.
