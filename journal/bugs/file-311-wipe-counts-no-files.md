# file-311: `wipe` counts no files

**Found by** an independent tester of the clients. Rank 3.

**How it showed.** `wipe` says "0 bundles that no relay has" while the file of an accepted bundle is still only on the device.

**Cause.** `look_inside` in `crates/postern/src/field/wipe.rs` counts only queued bundles and unconfirmed items.

**Fix.** It counts the files that relays lack a part of, and those that have come and are not removed.

**Test.** `test_wipe_counts_no_files.py`.

**Review.** Only read. No find.
