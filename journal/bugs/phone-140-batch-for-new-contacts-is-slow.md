# phone-140: a large batch that is queued before its grants are heard of takes minutes

Ended by [one asker](../one-state-for-each-copy.md).

**Found by** an independent tester of the clients.

**How it shows.** A server opens its folder, queues 3,000 bundles for 12 new contacts, and syncs. Nearly all copies are still queued after 60 s. If it syncs first, they leave in 2 to 4 s.

**Cause.** By reading: each copy needs a question about its mark, 64 to a frame. Each answer has all waiting copies of its names decided again, so the work is quadratic.
The questions go in the order of the ids, and a name's copies leave only in their own order. Answers are kept in memory alone, so a new process starts over.

**Still to try.** Asking in the order of the bundles' numbers, and deciding no copy behind the first that lacks its answer. No code was tried, for lack of time.

**Test.** The heavy scene `test_a_batch_for_new_contacts_leaves_in_one_sync`.
