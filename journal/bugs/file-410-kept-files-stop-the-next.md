# file-410: an application that kept its files got no more

**Found by** an independent reviewer of file-19's fix.

**How it showed.** It woke, synced, saved what had come, and ended. Once its store had 32 MiB of files, each later one stayed `no_room`, though `sync` was done.

**Cause.** Asking about files counted only for that process, and this application asks after its sync.

**Fix.** The store remembers that it has asked. That costs one write.

**Cost.** `postern files` on an old application's folder lifts that one's bound too.

**Test.** `test_the_next_file_comes`.

**Review.** On real programs, an application on a disk of 100 MiB got a second file of 20 MiB at its next start, past the bound that it had met before asking. The third stayed `no_room`, which was not looked into.
