# One bad block left a whole segment unerased

**Found by** an independent tester of what the libraries and the kernel promise.

**How it showed.** One block could not be written. The relay removed the file with all behind that block still in it, and `status` was well.

**Cause.** A wipe ended at its first error, and the file was then removed whatever the error was. So a wrong mode or a lack of descriptors did the same.

**Fix.** After an error of the medium, the wipe goes through that MiB block by block, and then on. A file is removed only once all of it is overwritten. Until then it stays as a draft, is tried every 20 s, also after
a restart, and `status` says `erasure_late` with its name (`store/src/shred.rs`). That also keeps the bad block out of the next segment.

The exception is a file system that has no room to overwrite. It does not overwrite in place anyway, and only removing the file makes room.

**Tests.** `a_file_that_cannot_be_overwritten_is_kept_until_it_can` in the store, and `test_one_bad_block_leaves_a_revoked_phones_mail_unerased.py`.

**Cost.** 256 syncs for each MiB with a bad block, at each try. A kept file does not count towards `disk_bytes_max`.

**Review.** Found custody-230. A spare that is kept for its bad block keeps its name, and the next start took it for a segment. In each try the erasure of that start ended the segment before anything was written to it. Under load a write may come first.
