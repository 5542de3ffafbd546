# A phone's bad days: clocks, disks, readers, and hearing the end

Release 0.1.0 was tried on a real cluster as a phone's owner would use it. [The faults](faults.md) are A8, C5 to C10 and C16.

## Dating a bundle

An expiry is signed, so a wrong one is for good. A phone that booted in 1970 signed bundles that were born expired. One that
booted a year ahead signed a bundle that no relay takes, and all behind it waited for a year.

| option | verdict |
| --- | --- |
| Sanity-check the wall clock | A clock that is three days off looks sane |
| Let the relay correct the expiry | A relay could then lengthen a validity |
| Sign only once authority time is known | Chosen. The body is sealed at once, and the envelope waits. It costs a round trip after a reboot |

Within one boot the monotonic clock gives a bundle's age exactly. Only a bundle with a reboot on *both* sides needs the wall
clock, and that gives two readings: forward from the last contact, and back from the next. If they differ the clock was set in
between, and the earlier possible one counts; if neither is possible, the last contact does. Always counting from the last contact
never lengthens anything, but expires the order of every phone that was off over a weekend and rebooted twice. A clock that is wrong
by a possible amount at the send alone cannot be noticed by anyone.

I had missed a consequence until the simulator's history needed one expiry for each bundle: a backup can hold a bundle undated, so
two branches date it differently, and the recipient's memory of delivered bundles was keyed by expiry. It is now filed by day.

That last case cannot be both safe and lossless. A phone has contact on Monday and on Friday, with a reboot on both sides of a send, and its
clock is right at both contacts. Either it sent on Thursday, or it sent on Tuesday with a clock that was two days ahead until it was set.
Every byte on the phone and in the network is the same. Counting from Monday is safe in the second world, and in the first expires a
fresh order of a phone with a right clock. Where the system names no boot, each restart of the application counts as a reboot, so the first world is
routine. The second needs the clock to be set twice: after one setting, the earlier of the two readings is never late. I kept the wall clock.

While the authority doubts its time by under 5 minutes, a bundle was first dated by the late bound. That is exact while the doubt
lasts, as the gate goes by that bound too, but once it narrows the bundle gains that much (53 s in one simulated restore). Now it is dated by
the early bound. An order that is shorter-lived than the doubt then stops at the gate, where nobody could show that it is still valid. Waiting
for a better time would stop the whole edge until an operator came.

**Edges that 0.1.0 blocked.** A new branch from the last accepted position would strand what relays had already stored behind the
bad one. Signing the same position again is sound, because no relay can have taken the first envelope. Its age is unknown, so its
validity counts from the last send that had a certain time.

## Outcomes

A field or a variant more would have broken every program that matches on events. So the event is the same, and is confirmed by its
own value. The first design repeated outcomes ahead of other events. The example in the 0.1.0 manual takes one batch of 1,000
events, and would have starved on old outcomes, so they come last. An age limit alone loses the outcomes of a phone in a drawer, and a
count alone those of a dispatch server; one goes only when both are exceeded.

## Erasing

`secure_delete` zeroes the database's pages, and the test that read the *files* passed. Earlier versions of those pages were in the
write-ahead log, whose blocks went back to ext4 as they were.

| option | verdict |
| --- | --- |
| Encrypt each payload and delete its key | The key lingers in the same blocks. It only fools a search |
| Zero the log from outside SQLite | A writer may append behind frames that were zeroed, and then lose its commit in a crash |
| Payloads in files of their own | An fsync for each, and no transaction across both |
| A VFS that zeroes before it truncates or deletes | Chosen. It also covers closing and shrinking. It is the second use of `unsafe` |

The log's header is zeroed and synced first: half a log that still looks valid would be replayed over a newer database.

## A small disk

With a write-ahead log a value needs its size twice, and *deleting* it needs its size again for the zeros. So 0.1.0 filled the disk
with a commit that it could neither checkpoint nor delete. Now a parcel comes in only if it fits twice, and on a tight disk deleted
pages are cut off the file instead of zeroed. `secure_delete = FAST` everywhere would be simpler, but a reused page can keep old
bytes in its tail (by reading; not provoked).

Credit alone would let one long bundle that never fits stall the mailbox. Dropping alone would download the backlog again in each
round. So the device pauses while confirming can make room, and drops only that edge's parcels when it cannot.

The simulator's small disks found an older bug: a phone that could not store its revocation acted on the rolled-back cache, went
offline for good and told nobody. The cache is now read again as soon as a transaction fails.

A store that 0.1.0 had left on a disk with 0 bytes free opened and drained all 60 bundles once 256 KiB were freed, and not with 128 KiB.

## Readers

Waiting until the pipe is empty at the end is not enough, as `head -1` reads a buffer's worth and shows one line. `recv` writes one
line and waits until it is read. What a reader has read and then drops, as `cat | head -1` does, is beyond its sight.

## A small disk, as of 0.5.0

| when | the device |
| --- | --- |
| A bundle does not fit. It needs about twice its size | Leaves it and the rest of its edge with the relays, and reports `disk_full` |
| The inbox then holds unconfirmed bundles | Pauses until you confirm them, and keeps room to send 2 MiB, or seven eighths of its room if that is less with the inbox empty. `sync` returns at once |
| A `send` does not fit | Refuses it with `disk_full`, a temporary error |
| Other programs have filled the disk | Deletes `device.db.reserve` (512 KiB or more), so that it can go on emptying its outbox and inbox |
| Bundles are confirmed or accepted | Shrinks its file, at once if under 1 GiB is free |
