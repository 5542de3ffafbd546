# custody-230: a bad block in an index left all of its segment unerased

**Found by** an independent reviewer of [custody-205](custody-205-bad-block-ends-a-wipe.md)'s fix, which caused it. Rank 2.

**How it showed.** One block of a run's index could not be written. After a revocation and three further tries, 100 of 100 blocks of the sound run still held the revoked phone's mail. `status` did say `erasure_late`.

**Cause.** Index and segment were shredded in one job, the index first. Since that fix a failed wipe ends its job, so every try ended at the same block, until a restart.

**Fix.** Once both are drafts their order does not matter, and each has a job of its own.

**Test.** `test_bad_block_in_an_index_leaves_its_mail_unerased.py`, seen to fail without the fix. The store's own test failed the wipes of all files alike, and so could not see this.

**What is left.** If the disk is too full even to rename the index, it still has to go first, since an index without its segment means loss.

**Review.** Only read. Each job is tried again by itself, and the segment's still ends its leaving.
