# Converting a phone's store: alone, and in steps

Format 5 is the first that rewrites records, where earlier ones only added fields. A review tried it as an upgrade really goes.

## Alone (phone-150)

**The problem.** A release reads the format only as it opens. With an application on 0.4.0 still running, one command of the new release converted the folder under it.
A follower then stopped at its next receipt, as *delayed: store*. A sender added a bundle in the old layout, and every later `send` and `outbox` failed with `damaged`, for good.

| option | verdict |
| --- | --- |
| Leave a record that the old release cannot read | It would say `damaged`, on which an application may wipe the folder. And a status command would stop a running server |
| Rename the table | The old process gets `io`, but still stops |
| **Raise the file's version only under SQLite's exclusive lock** | Chosen. Each open connection holds a shared one, in every release. The old process goes on, and the new one says what to do |

Two new processes would keep each other out in the same way. So each closes, and tries again after a random pause, for 10 s.

## In steps (phone-151)

**The problem.** The conversion was one transaction, so the log had to hold every page with a sent bundle. Without that room the store did not open at all, not even to confirm the inbox, and 0.4.0 no longer took it. A kill lost all the work.

Each step now converts up to 4,096 copies, halves that when the disk is too full, and stores how far it has come. It deletes the old rows that it has read, so that their pages take the longer records.

| store, written by 0.4.0 | one transaction | steps |
| --- | --- | --- |
| 20,000 finished bundles | Fails with 16 MB free (31 MB, with batches to merge) | 17 MB: converts with 1 MB free, in 1.5 s, and in 0.8 s with room |
| 30 orders that wait for 200 members, 2.8 MB | Fails with 1 MiB free | Converts with 1 MB free |

With 512 KB both still fail, cleanly, and keep what they have done. The records grow, and the smallest step is one bundle, which for 200 members takes about 550 KB of log. The reserve does not help, as it goes only below 256 KiB. Reading both layouts for good would need no room, and would keep the old outbox alive.

**What it laid bare.** Steps first failed with 2 MB free, as *may or may not last*, and left a log that could not be emptied. The file's growth was held only from 64 KiB on, and SQLite writes most of the log inside the commit,
after that look. So the log took the last room. On a tight disk any growth is now held first. The commit then fails with nothing changed.
