# custody-502: one sender's short queues stop everyone else's long bundles

**Found by** an independent tester of quotas and shares.

**How it shows.** On disks of 96 MiB, one desk has backlogs for seven phones, and then sends five texts of 15 KB to each of 300 more. Another sender's urgent payload of 100 KB stays queued, since "the relay's disk is full". On disks of 4 GB, the arithmetic gives some 13,000 phones.

**Cause.** In `custody/mail/allowance.rs`, only an eighth of a sender's bytes count on an edge with under 64 KiB. So one sender can take 8/9 of the pool, and bodies of over 16 KiB get no room once 3/4 are held.

**Fix.** The reserves are parts of what the largest other sender leaves. [The design](../shares-beside-one-large-holder.md) has what else was weighed, and the cost.

**Test.** `test_one_sender_takes_the_room_of_all_others.py`, heavy.

**Review.** Read it, and worked through several large senders and the figures of `docs/limits.md` on paper. Nothing was found.
