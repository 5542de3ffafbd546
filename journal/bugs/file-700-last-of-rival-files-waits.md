# file-700: the last of several large files for a gateway can wait (open)

**Found by** [file-13](file-13-large-file-never-reaches-a-gateway.md)'s scene of three rival files, in a run of CI.

**How it showed.** Three phones each sent 24 MiB to one gateway, on disks of 160 MiB. Within a second one file was refused and one was accepted. The third stayed at 22 MiB for 90 s, neither accepted nor refused.

**Cause.** Not traced. A guess: a custodian kept pieces of the refused file, and the third was no longer the largest of several, so nothing gave way.

**Open.** No fix has been tried.

**Test.** `test_files_that_leave_each_other_no_room_do_not_all_wait` is expected to fail now and then. It still fails the run if no file comes.
