# file-573: a backup that was written over its store left a half-sent file *coming*

It was left of [file-22](file-22-restored-sender-that-stays-silent.md), whose author named it.

**Cause.** A sender searched for its orphans once its store had another inode or time of birth, and `cp` over the file changes neither. A call with under 16 KiB never searched, since the search, the question and the fence had to fit one call.

**Fix.** The store's identity includes the `ctime` of an empty file beside it, `device.db.stamp`, which no program can set. Queueing a file touches it, and notes the new identity in the same transaction. An older `device.db` then disagrees with the stamp, and a whole folder that is copied back changes the stamp.

On a budget the search takes its turn like any question, and what it has found is stored, so each call needs one step. A step that shows nothing is not stored again, or a suspended edge would take a turn of every call.

**Not chosen.** The `ctime` of the store itself, which every write changes. Extended attributes, which `cp -a` copies.

**What no store can show** is the rollback of its whole file system. The daily search finds that, as does any bundle to that recipient.

**Cost.** One more inode. A `chown`, or a crash between the touch and the commit, starts the searches for nothing: about 25 requests in a day.

**Tests.** `a_backup_that_is_written_over_its_store_shows_as_a_copy`, `a_restored_sender_ends_its_half_sent_file_on_any_budget`.

**Review.** Backups with `cp -a` and `tar`, a `recv` and a `send` left the stamp as it was. After `cp` of `device.db` alone, `cp -a` of the folder and `tar --overwrite`, the half-sent file ended as `damaged`. By reading, a false alarm only starts searches, which fence no file that the store is still sending. `rsync` was not tried.
