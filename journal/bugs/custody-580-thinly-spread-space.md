# custody-580: thinly spread space does not come back in ten minutes (open)

**Found by** an independent reader of the documents, who saw that two pages disagreed. We first changed the promise to match the store. That was no fix, and it is put back.

**How it shows.** A fifth of the records in each file die. Ten minutes later the store is as large as before. Senders' shares do come back at once, since they count live bytes, and a full disk is cleaned from 5%. So it costs the host's other programs room, and no mail.

**Cause.** A file is cleaned only once a quarter of it is dead, or it holds something to be erased.

**Tried.** We cleaned every file with anything dead in it. The test then passed. But in a store of 3.2 MB that lost about 2% every ten minutes for an hour, it wrote 10.4 MB to give back 0.36 MB, where the present rule writes next to nothing. With a threshold of 5% it wrote 6.2 MB, and would still not keep the promise.
Three tests of erasure failed too, and the one that says a few deaths move nothing. We took it back.

**Why cleaning cannot keep the promise.** It moves at most 64 MiB a second, or 40 GB in ten minutes, and a store can be larger. In a store of sorted runs, phones that collect leave a little dead in nearly every file. To keep the promise by cleaning would write the whole store again every ten minutes, for ever: 17 MB/s for 10 GB, and more for sorting it again.
To punch holes would give only whole blocks back, would break the records' checksums, and would put mail that is not overwritten out of erasure's reach.

**Designs with a bounded cost.** A file system takes back only whole blocks, and a record of 470 B shares its block with eight others.

| design | bytes written for each byte given back |
| --- | --- |
| Clean a file once a share *d* of it is dead | (1 − *d*) / *d*. That is 3 today, and has no bound as *d* falls. A log can bound either its writes or its dead space |
| Move a dead record's neighbours to the journal, overwrite their block, and punch it out | About 18 for such records, and about 1 for long ones. By calculation |
| Fill each hole with the store's last record, through a journal | About 18 too, and a mailbox's records no longer lie together |

So a bounded design exists, on paper. The second needs a stored list of each file's holes, since the scrub, a start and the index take a missing record for damage. It was not built: it would write up to six times as much as today, for room that no sender is charged for.
[The manual](../../docs/limits.md) meanwhile states what the store does, since it must not promise what is false. The row stays among the known issues.

**Tests.** `a_scattered_third_comes_back_in_ten_minutes_for_two_bytes_written_a_byte` shows what the manual says. `the_space_of_a_scattered_fifth_that_was_collected_comes_back_in_ten_minutes` is expected to fail.
