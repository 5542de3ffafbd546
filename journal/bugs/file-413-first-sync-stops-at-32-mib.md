# file-413: a sync stops at 32 MiB of files until the application has asked about them

**Found by** an independent reviewer of file-19's fix.

**How it showed.** A program that follows 0.5.0 syncs first. The call is done, and a photo behind a map of 33 MiB is `no_room` on an empty disk. It comes with the first sync after the program has asked.

**Cause.** [file-19](file-19-unhandled-files-fill-the-store.md)'s bound. Its proof holds for any bound: until it asks, this program's calls are those of one that follows 0.4.0.

**Open,** by that proof. A program avoids it by calling `put_files_off(false)` first. A bound that grows with the free disk would make it rarer, and file-393 larger. Not tried.

**Test.** `test_its_first_sync_brings_all_files`.
