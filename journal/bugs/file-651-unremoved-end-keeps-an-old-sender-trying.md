# file-651: a sender on 0.5.0 keeps trying until its refused file is removed

The reviewer of [file-512](file-512-standby-never-tells-a-files-end.md) and [file-571](file-571-whole-files-wait-unrefused.md) found it. Rank 3. **It is open.**

**How it showed.** A desk with failover removed only the files that it had saved. A film of 36 MiB from a phone on 0.5.0 ended there as `over_limit`. The phone was not told, and its next file, of 5 MiB, had not come after 40 s. With a sender on 0.6.0 the next file came.

**Cause.** Only a receipt stops that sender and frees its pieces. A device with failover signs for no end before the file is removed. A gateway removes it with the confirmation of its event.

**Weighed, not built.** Signing at once for this end frees the slip, so a standby would not hear of it, which is file-512 again. A receipt for all but the last piece would free the room, but a standby would then call the file `restored`. Before file-571 such a file held the share too.

**Test.** `test_a_sender_on_the_last_release_is_told_though_the_file_is_not_removed`, expected to fail.
