# Two stolen keys kept each other's release in force

The scene with an earlier release is now `upgrade::restores::a_key_is_undone_though_a_restore_by_0_1_0_has_lost_a_releaser`, on [a sample](../floor.md).

**Found by** an independent tester of the fix for permit-46.

**Cause.** `--issued-by` took a release back only as far as no other key had made it too, and trusted every other key. A stolen admin key can make a second one.

**Fix.** For the edges that the selected key has released, a revoked key's release counts for nothing. Distrusting revoked keys on all edges would have undone the releases of every operator who has ever left.

**Test.** `test_two_stolen_keys_do_not_keep_each_others_release`. The model of commands revokes no keys, and does not cover this.

**Cost.** A former operator's honest release of such an edge must be made again.

**What the fix broke.** It looked every releaser up in the table of keys, and a release whose key a restore had lost is in none. A reviewer crashed two leaders in turn with one `--issued-by`, on a network from 0.1.0.
Such a release is trusted, as before. The scene is `test_issued_by_after_an_old_restore_lost_the_releaser`.
