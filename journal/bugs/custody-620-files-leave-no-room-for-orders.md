# custody-620: an absent phone's files left no room for its orders

**Found by** a reviewer of the fix for [custody-500](custody-500-one-offline-phone-stops-mail-to-others.md). Rank 2.

**How it showed.** On disks of 160 MiB, 28 MiB of files waited for one phone, and another sender then stored 31 MiB. Of 40 urgent orders of 15 KB for that phone, 5 were accepted. Before that fix, all were.

**Cause.** An edge's two lanes stop at a third of what other senders leave. Files that came first can be over that by themselves, and only 64 KiB of bundles were exempt.

**Fix.** An edge's files do not count against its bundles until those are a quarter of them. With one sender nothing changes, since the third allows more.

**Dropped on paper.** A fixed third of the pool would bring custody-500 back on a disk that others have half filled.

**Test.** `orders_pile_up_beside_their_recipients_files_when_others_have_sent_as_much`, which failed without the fix.

**Cost.** On such a disk, those orders can keep their sender's files for other phones waiting.

**Review.** On real relays with small disks, 28 MiB of files waited for a phone, and another sender stored about 28 MiB. All 40 urgent orders were accepted, and 40 more after all relays were killed. It was not run without the fix.
