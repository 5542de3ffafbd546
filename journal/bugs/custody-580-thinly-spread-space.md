# custody-580: thinly spread space does not come back in ten minutes (open)

**Found by** an independent reader of the documents, who saw that two pages disagreed. We first changed the promise to match the store. That was no fix, and it is put back.

**How it shows.** A fifth of the records in each file die. Ten minutes later the store is as large as before. Senders' shares do come back at once, since they count live bytes, and a full disk is cleaned from 5%. So it costs the host's other programs room, and no mail.

**Cause.** A file is cleaned only once a quarter of it is dead, or it holds something to be erased.

**Tried.** We cleaned every file with anything dead in it. The test then passed. But in a store of 3.2 MB that lost about 2% every ten minutes for an hour, it wrote 10.4 MB to give back 0.36 MB, where the present rule writes next to nothing. With a threshold of 5% it wrote 6.2 MB, and would still not keep the promise.
Three tests of erasure failed too, and the one that says a few deaths move nothing. We took it back.

**Why cleaning cannot keep the promise.** It moves at most 64 MiB a second, or 40 GB in ten minutes, and a store can be larger. In a store of sorted runs, phones that collect leave a little dead in nearly every file. To keep the promise by cleaning would write the whole store again every ten minutes, for ever: 17 MB/s for 10 GB, and more for sorting it again.
To punch holes would give only whole blocks back, would break the records' checksums, and would put mail that is not overwritten out of erasure's reach.

**Test.** `the_space_of_a_scattered_fifth_that_was_collected_comes_back_in_ten_minutes` is expected to fail.
