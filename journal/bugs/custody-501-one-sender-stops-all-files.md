# custody-501: one sender's files and texts stop everyone else's files

**Found by** an independent tester of quotas and shares.

**How it shows.** One desk sends files and then texts to seven phones that are away. Another sender's file of 50 KB, for a phone with nothing waiting, stays queued. `status` calls the disks crowded.

**Cause.** In `custody/mail/allowance.rs`, a sender's files take 3/8 of the pool, and its bundles up to 5/16 more. `free_for_files` is 0 once 9/16 are held.

**Fix.** The reserves are parts of what the largest other sender leaves. [The design](../shares-beside-one-large-holder.md) has what else was weighed, and the cost.

**Test.** `test_one_sender_takes_the_room_of_all_others.py`.

**Review.** Read it, and worked through several large senders and the figures of `docs/limits.md` on paper. Nothing was found.
