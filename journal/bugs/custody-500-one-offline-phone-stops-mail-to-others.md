# custody-500: one offline phone stops its sender's larger mail to everyone else

**Found by** an independent tester of quotas and shares.

**How it shows.** On disks of 160 MiB, 28 MiB of files and then 28 MiB of texts wait for one phone. An urgent payload of 100 KB for another phone stays queued as `quota_exceeded`, with the text behind it. `status` says that all is well. The sender's files to others stop too, also if the backlog is of long bundles.

**Cause.** In `custody/mail/allowance.rs`, each lane of an edge takes its own share: files a quarter of the pool, and then small bundles another. A larger body may use three quarters, so one is free, and the sender's bundles already hold as much.

**Fix.** An edge's two lanes together stop at a third of the pool. [The design](../shares-beside-one-large-holder.md) has what else was weighed, and the cost.

**Test.** `test_one_offline_phone_stops_its_senders_mail_to_others.py`.

**Review.** Filled small disks with two senders. Files then left their recipient almost no room for orders ([custody-620](custody-620-files-leave-no-room-for-orders.md)). Uneven disks and whole files were only read.
