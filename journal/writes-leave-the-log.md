# A phone's write leaves SQLite's log before its call returns

It ends phone-121, phone-134, and the wipe that a write could undo.

**The problem.** Records in `device.db` have checksums and spares. Its log has neither: SQLite takes a damaged frame for the log's end, and drops all that follows with no word.
phone-120 had the log emptied by a timer, within a second. So a killed application still lost its last second to one bad bit (1 of 20 reports came), and an unreadable block stopped the phone for good.

| option | result |
| --- | --- |
| A shorter timer | A smaller window of the same kind. Not tried |
| Checkpoint, and leave the log's frames | Worse. A damaged frame would make recovery lay the log's older half over a newer file. So the log must be erased too |
| `journal_mode = TRUNCATE` | The same cost in a bare test (1.44 against 1.41 ms). But a frozen writer would block readers, and the salvage needs a reader beside its writer. Not built |
| Empty the log in each commit, and go on if a reader is in the way | The prototype. It leaves the hole open whenever a second process reads |
| **Empty the log in each commit, and never go on without** | Chosen |

**The design** is `device-store/src/log.rs`. The log holds one transaction at most, and nobody has been told of it.

- A commit that has written first waits until no other connection reads. If one stays, it fails with nothing changed. Asking after the commit would be too late for that answer. SQLite has no such question, so our file layer answers a pragma of its own from the read locks.
- It then commits, moves the log into the file and erases it. Once the file has it, the call succeeds: damage can only drop a log of one transaction whole. If the file cannot get it, the call says that the write may or may not last.
- No transaction begins behind another's frames, so no receipt is signed on a write that is only in the log.
- An unreadable log is therefore dropped, unless the store is of a format before 5, whose log may hold confirmed writes.
- A wipe first makes `device.db.wiping`. A commit's checkpoint could overwrite the mark in the first page, and now comes with every write.

The timer for writes in the core went.

**What it costs.** A commit has four syncs in place of one: the log, the log again, the file, and the erased header. A long log takes a fifth. A catch-up of 625 bundles has 9 in place of 2, and the scrub that followed a second later has fewer.
The second sync finds nothing to write, and could be skipped by tracking writes in the file layer. A frozen reader now keeps writers out, as a frozen writer always did.

| from Python, in turn, dev profile, a busy shared disk | 0.4.0 | now |
| --- | --- | --- |
| An offline `send`, median of 200, ms | 0.68, 0.78, 0.83 | 1.69, 4.42, 1.74 |
| 10,000 bundles queued and accepted, s | 1.28, 1.27, 1.50 | 1.34, 1.54, 1.62 |
| Collected, s | 0.12, 0.14, 0.15 | 0.18, 0.16, 0.28 |

**What remains.** A kill while the log is being moved into the file, and damage to that log before the next start, can leave part of one commit. The start's survey then mends the pages, but cannot tell which records are of that commit.

**What a review found.** Three calls failed needlessly, the first two with their bundle queued.

| id | when | cause |
| --- | --- | --- |
| phone-152 | Another program filled the disk during the commit | The reserve was given up only after the log had been moved, which needed it. By reading, later writes failed too |
| phone-153 | A reader began just behind the commit, and stayed | The call waited for the log to be erased, though the file had it all |
| | A reader stayed for over 3 s | The client did not try again, so its patience of 10 s did not count |

240 `send` commands, 12 at once beside a follower and a third of them killed at random, lost and doubled nothing, and none that was left alone failed.

**A wrong guess.** The wait for readers first failed as *busy*. The core takes that to mean that no work was done, and would have gone on without the frames that the transaction had consumed. It is a failure of the store instead, after which the link starts over.

## A reader that comes during the commit

It reads the file's old pages, and so keeps the committed write in the log. After 10 s the call failed, though the write lasted (phone-154).

| option | why not, or why |
| --- | --- |
| Succeed | It confirms a write that one bad bit of the log loses |
| Hold the read locks through the commit | A frozen writer blocks readers. And a process that freezes while it moves the log for us still causes the same answer |
| Undo the write | SQLite cannot drop a committed log while anyone reads, and other readers may have seen it |
| Answer *not finished*, with the id | Every call that writes, in every binding, gets a third outcome that applications would seldom meet and never test |
| **Wait** | Chosen. No other write can begin meanwhile in any case, so giving up freed the application for nothing but reading |

The price is that this one wait ignores the call's timeout. A kill during it is like a kill in any commit. The scene's reader used to stay until the answer came, and now leaves after 16 s.
