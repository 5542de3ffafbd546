# The device's store: an ordered map that is the only truth

[Blocks](device-blocks.md) have since replaced the row for each record, and since 0.7.0 [a rescue](rescuing-a-store.md) mends the damage that made calls fail for good.

## The problem

One set of rules has to run on SQLite in a phone, in memory for 40,000 simulated devices, and in several
processes at once: `postern send` is run while `postern recv --follow` has the same folder open.

## Decisions

- **The trait is an ordered map with transactions,** not one method for each thing that a device stores. With
  the latter every rule about runs and receipts would have been written twice, in SQL and for memory, and the
  simulator would have tested the copy that nobody ships. Encryption also became one place. The price is that
  the file cannot be read with SQL alone.
- **Every process has its own link.** The other choice was one process that holds the lock and the link, with
  the rest leaving it notes. Then a stopped follower would block every sender. Instead each transaction asks
  SQLite whether another process has written, and reloads the cache if so. Two processes may submit the same
  envelope, which relays take in any case. This was argued, not built both ways.
- **A poll is one transaction.** Frames and events are held until it commits, so a receipt cannot get ahead of
  the disk. If it fails, the links are dropped with it, since their state rested on it.
- **An ordinary table with an index,** not `WITHOUT ROWID`, whose documentation advises against large rows.

## Collecting speed

Method: `bench/device collect`, 100,000 bundles of 256 bytes, on a 32-core machine shared with other work.

| | load average 190 | load average 65 |
| --- | --- | --- |
| Verify and open on the device's own thread | 6,400 a second | 7,600 |
| On four threads, ahead of the ordered pass | 10,200 | 17,900 |

A signature and an HPKE open take about 60 µs on an idle core, so I expected one thread to reach 14,000 a second.
On this machine it did not, and the threads stayed. They change nothing but speed, and the simulator runs without.

Long bodies first went to the store chunk by chunk. With `secure_delete` and a write-ahead log, each byte was
then written about eight times, and 16 MiB bundles came at 22 to 34 MB/s under load. Chunks now wait up to a
second in memory, so a fast download is written once and a slow one still resumes.

## With public-key work gone, the store is what is left

The targets are 50,000 collected and 25,000 sent bundles of 256 bytes a second, and 200 MB/s for 16 MiB bundles.
**0.2.0 met none.** `bench/device collect send largest`, without link-time optimization, at a load average of 30 to 90, so only
a guide. The device and three relays share one disk, which gave synced writes 188 MB/s at the time. Sending counts until the last accept.

| | on that disk, two runs | in memory (tmpfs), one run |
| --- | --- | --- |
| Collect, Rust, one thread | 17,900 and 27,100/s | 44,100/s |
| Collect, Python | 14,300 and 21,100/s | 33,300/s |
| Send in batches of 5,000, Rust | 4,200 and 4,700/s | 14,900/s |
| The same, Python | 4,800 and 7,900/s | 14,100/s |
| 16 MiB, send | 17 and 16 MB/s | 75 MB/s |
| 16 MiB, collect | 20 and 26 MB/s | 82 MB/s |

0.1.0 collected 16 MiB bundles at 50 MB/s on another day. It was not run beside these, so a loss since then is not ruled out.

Four changes went in together, and were not measured apart: the inbox is read 64 KiB at a time, as each read outside a
transaction takes the file's locks; room is measured once a transaction while over 1 GiB is left; the page cache may grow
to 32 MiB; and a roomy store that is still filling zeroes what was deleted each second as before, but shrinks only when it rests or closes.

What held them back, by `perf`:

- **Collecting** takes 22 to 28 µs of CPU a bundle on the device's thread: 60% in the library and SQLite, 27% in the kernel.
  The top item is the descent of the index, for five looks at the record of seen bundles, whose keys are random. Python adds 14 µs on its own thread.
- **Sending** takes 39 µs to queue and 56 µs to submit and note the accept, both under one lock. A bundle has four rows, three under its
  random id, and about 18 statements. `sqlite3BtreeIndexMoveto` and `pcache1Fetch` alone take 19 µs, and each commit rewrites
  index pages all over the file. Python's generated code adds 31 µs.
- **16 MiB bundles** spend three quarters of the device's CPU in the kernel. A byte is written to the log and the file, zeroed in both, and zeroed again
  as each is cut, in pages of 4 KiB with two calls for each in the log.

Larger pages would break the reserve's arithmetic. Gathering the log's writes in the VFS risks writing a rolled-back buffer over another
process's frames. Neither was built.

## Fewer syncs, fewer statements, and bytes written once

The roofline: a catch-up needs one sync for its bundles and one for the folder of a new log. A bundle of 256 bytes needs about 4 µs of
cryptography to send, so the rest of 40 µs is bookkeeping. A long body needs one write and one sync, and SHA-256 twice to send and once to collect.

All figures here are counts, or CPU time of the device's threads by `perf`, at a load average of 75 to 115 on 32 cores. The same build varied
by up to 45%, so **they do not show that any of the three rates is met.** `docs/performance.md` has those of an idle machine.

### Syncs

Each poll was a transaction, and a link brings a catch-up in many polls. Two designs were weighed.

- *Commit without a sync, and sync before anything leaves.* Every frame and event would need a rule for whether it rests on the disk, and other
  processes could act on what is not durable. The simulator's store cannot lose a commit, so nothing would have tested it. Not built.
- *Let parcels wait for their verdict,* in the queue that a long directory already uses. A poll is still one transaction. Credit and pings go on, and
  write nothing. The wait ends after a second, 2 MiB, half the link's patience, or with the link. Built. It costs the first order of a long
  catch-up up to a second, and a catch-up that takes longer syncs once a second. Mail that comes after the verdict never waits.

SQLite also synced a new log's header by itself, which guards against old frames that a new log does not have. The VFS leaves that out.

| syncs of the store before the verdict is shown | |
| --- | --- |
| 625 bundles, a frame each millisecond, new process, an hour after the last link (scripted, and a test) | 3: the greeting's time, the folder, the bundles |
| The same with no mail | 2 |
| `postern recv` under `strace`, within ten minutes of the last link: 625 bundles, and none | 2, and 0 |

The application's confirmations come on top. `recv` made three for those bundles, and now confirms 1,024 lines at a time.

### Batches

A transaction of 128 writes or more is stored as one row, and laid over the table in memory until the next scrub merges it in key order. It needed no change to
the inbox or the outbox, and no migration. A test runs both stores through the same random transactions, from two processes.

| statements for 50,000 collected bundles | without | with |
| --- | --- | --- |
| Looks for a duplicate | 200,000 | 6,000 to 15,000 |
| Inbox rows written to the table | 50,000 | 8,000 to 11,000 |
| Records of seen bundles | 50,000 at random | 50,000 in order |
| Bundles a second on one thread, side by side in tmpfs | 14,200 | 24,600 |

The four looks are still made, but end in memory unless the table has keys on both sides of the one asked for. So once a day's records have been merged, one look a bundle
reaches the table, and all of them can on a device that has records for the days around. Leaving them out wherever an edge seems to go straight on was rejected: a rival at the start of a run cannot be seen,
and a wrong guess there delivers an order twice.

Batches and side files are used only while 1 GiB is free. If the disk then fills completely within a second, or while a killed application is away, writes fail with
*disk full* until there is room to merge, which can be some tens of megabytes.

### Sending

**Wrong guess: batches would do for sending what they did for collecting.** Alone they made it worse, from 117 to 145 µs a bundle. The application queued faster than the
worker sent, so every row was merged before its next change, and a merge in the order of random ids also scattered rows that SQLite had kept in the order of writing.
Counting statements showed a second cause. The sender kept the lock from the worker, the link came up only at the end, and nearly every bundle was sealed again in a new run.

| each with those above it | µs a bundle, with batches | without |
| --- | --- | --- |
| Before | | 100 to 117 |
| Batches | 145 | |
| A bundle's rows filed under its number, behind one row from id to number; a fair lock | 94 to 121 | 78 to 91 |
| The worker has a share of time after a long batch (5,000 bundles sealed again, not 50,000) | 64 to 93 | 57 to 75 |
| Merging after 64 MiB and not 16 | 59 to 76 | |
| Instead, no batches for the outbox's own tables | 52 to 72 | |

So for sending, batches neither gain nor lose beyond the noise. They stay for collecting, with 32 MiB, and the variants were switches that were not kept. An earlier
release's bundles stay under their ids, so nothing is migrated. What is left is flat: of 59 µs, the kernel has 11, maps in memory 12, SQLite 9, allocating and copying 13, and
cryptography 4. The next step is one row for a small bundle, which has five. Python's generated code was left as it was.

### Side files

Long values go to files beside the store, each under a key that its row holds, so erasing the row erases the value. For eight bundles of 16 MiB, sent and collected, the device's CPU went from 5.5 to 2.9 s
in one pair of runs and from 5.1 to 3.2 s in another, closing included. 0.2.0 let a copy of `device.db` be a whole backup, so a process that closes takes what is left of its files back into the table.
That costs what storing them did before, and only for bundles that outlast the process. A device that is open or was killed has to be copied as a folder.

What is left: a body is hashed, opened, written and synced in turn, under one lock, and not while its chunks come.

## Time

Dating bundles by the early bound looked safe, and is wrong after the whole cluster has been down: the early
bound stays behind while relays release by the late one, so new bundles would be born expired. Dating by the
late bound overshoots by up to a checkpoint interval. The device takes the early bound, but no more than a
second before the late one. Its own expiry check errs towards delivering, because the gate has already checked
and a mistake here destroys a bundle.

## What the tests found

| wrong guess | found by | now |
| --- | --- | --- |
| The estimate plus 50 ms can tell whether a bundle was queued before a regrant | a cluster test on a loaded machine: 8 of 1,000 new bundles were withheld | only what was certainly queued before stays dead |
| A bundle recalled from a revoked edge never arrived | the simulator: its sender was told *expired*, but it had been delivered | *unknown*, once it has ever left |
| One `Watch` for each link is enough | the simulator, in 0.15% of seeds | repeated with backoff |
| A parcel dropped for want of its grant stops mattering when the grant comes | a scripted test: *caught up* without it | it forces a rewind |
| After a restore, any lasting gap below the adopted position was collected before | the simulator: accepted bundles were lost when the sender was restored too | only before the start of a run, and only where runs are truly unknown |

One case of the last kind is left, and the recipient cannot decide it. Both ends are restored, the sender starts
two new runs, and the second reaches the relays while the first stays away through two verdicts. The first then
looks like a forgotten run. The recipient gets a notice and the sender is told *unknown*. Holding a run back until
its predecessor is accepted would close this, at a round trip for each `postern send` that was queued offline.

## A review of batches and side files

*Shown* means with real processes on a `postern dev` cluster. *Argued* means from the code alone.

### Two faults, both shown and fixed

| fault | how it showed | now |
| --- | --- | --- |
| **A full disk stopped the phone.** Only a deletion asks for a scrub, so a batch waited for as long as its bundles were unconfirmed, also after a clean exit. "Within a second, or while killed" above was wrong | 500 unconfirmed bundles of 3 KB on a tmpfs of 1.1 GB, which was then filled. Each `send` failed with *disk too full*, and each `recv` printed all 500 and could confirm none. On 200 MB, where no batch is made, both worked | Before a batch commits, the reserve grows by what its merge can take, by `fallocate`. The merge gets that back. If the room cannot be had, the transaction merges at once. The same run passes |
| **A closed store was not one file.** A process took in only its own side files | `recv` was killed with a 16 MiB bundle unconfirmed, and a `send` then ended cleanly. A copy of `device.db` restored as *damaged*, on every `recv` | A closing process takes in all side files. The same run restores whole |

Merging at close would have left the killed process, and merging in steps has no bound while one batch can be 32 MiB. The reserve was 7.5 MiB for that batch of 1.5 MB.
Its size is an estimate: a deleted range counts as one row, however many pages it covers. The second fix makes a short command copy in the long bundles of a process that is still running.

### What held

- **Kills, shown.** Seven runs, four before the fixes and three after, with and without a store key. Two to ten senders shared a folder, and two `recv`s raced for another. There were 543 kills,
  at random moments. All 1,879 bundles whose `send` exited with 0 arrived, as did 66 others, each whole and under one id. Only 59 were of 16 MiB, and the most in one run was 1,014.
- **Order of syncs, shown by `strace`** for `send` and `recv`: the side file, the folder, and only then the log. No power was cut.
- **Erasure, shown.** After each run neither folder held the plaintext or a side file, and `wipe` left the recipient's empty. That a side file's key goes with its row is argued: no run searched for keys.
- **A `device.db` that 0.2.0 made, shown.** A copy of that file alone opened, and collected a 16 MiB bundle. Its inbox was empty when it was copied.

### What is left

- **A copy of `device.db` alone, from a device that is open or was just killed,** lacks its side files. Shown: `recv` fails and names the file, `send` works, and a later bundle stayed with the relays.
  Nothing lets that device skip the lost bundle. Argued: an application that stays connected despite the error would store and acknowledge later bundles behind it, where it cannot read them.
  A close that lacks the room to take a file in leaves the same state.
- **A false *damaged*, argued.** A side file is removed under the writers' lock but not the readers'. A reader whose snapshot began between a scrub's checkpoint and its look at the rows,
  while a third process deleted the row, finds the file gone. Nothing is lost, and the next read works.

## How damage is mended, as of 0.5.0

Each record has a checksum, and a spare in another page of `device.db`. A payload of over 512 bytes has a parity instead, which mends 256 changed bytes in a row. One that is beyond that becomes a notice, or `unknown` in the outbox.
A start looks over a file of up to 2 MiB, or else its index and a sample. Each read notices a missing record. The library then writes the file anew from the rest, which needs twice its size free. Until there is that room, calls that need the page fail with `disk_full`. They fail with `damaged` for good if a record and its spare are both lost, or the first page and another.

With failover on, relays still have a bundle that the disk has lost. The device is delayed as `store`, and the inbox waits at that number until the next connection has fetched it again.

| if | then |
| --- | --- |
| It has expired | A `damaged` notice comes, and its sender hears `unknown` |
| Its edge is held, and it was never shown | Other mail passes it: a notice takes its number, and it comes `late` if the hold ends in time |
| Its edge is held, and it was shown before | The inbox waits until the hold ends or it expires, since the application may have handled it. If so, `confirm` its number, as is safe at each start |
| Release 0.3.0 stored it | The inbox waits until no edge is held. If several bundles could be the lost one, a notice comes, and they all come `late`. One that was confirmed offline may be among them, as at a standby |
