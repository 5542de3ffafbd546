# file-413: a sync stops at 32 MiB of files until the application has asked about them

**Found by** an independent reviewer of file-19's fix.

**How it showed.** A program that follows 0.5.0 syncs first. The call is done, and a photo behind a map of 33 MiB is `no_room` on an empty disk. It comes with the first sync after the program has asked.

**Cause.** [file-19](file-19-unhandled-files-fill-the-store.md)'s bound. Its proof holds for any bound: until it asks, this program's calls are those of one that follows 0.4.0.

**Fix.** The bound follows the disk: such files must leave as much room as they take. The proof still holds, but a program that follows 0.5.0 now meets the bound only if nearly half of its free disk comes in files before it first asks.

**Test.** `test_its_first_sync_brings_all_files`.

**Review.** On real programs, on a disk of 100 MiB, the first sync brought all four bundles and one of three files of 20 MiB. The others were `no_room`.
