# The web app

Field workers had only a Linux terminal. A web app is the one route whose every line can run on a Linux machine, and `device-core`, rustls and aws-lc compile
for `wasm32-wasip1` unchanged. So the app is the same device, with another store and other sockets. `wasm32-unknown-unknown` fails, since aws-lc finds no C library there.

## The store: one log, twice

A browser has synchronous files in a worker, and no SQLite for this target. The store had to notice damage, survive a torn write, and compact on a full disk.

| design | why not |
| --- | --- |
| IndexedDB | Asynchronous, and `Store::commit` must return only once the write is safe |
| One log with checksums, compacted into a second file | Compacting needs the live size free, and deleting needs an append, so a full disk is a dead end. A damaged last frame looks like a torn one, and would be dropped after its receipt had left. One bad byte earlier on loses the keys |
| The same, with the second file held at full size | The same space as two copies, with no spare |
| **Two files with the same bytes** | Chosen. It costs two syncs a commit, and twice the space |

With two copies, one file always holds the whole log and ends where it does. If neither does at a start, that is damage and not a tear. Compacting empties one file while the other stands,
so it needs no room, and a commit that finds none is made by compacting if that would fit. Values over 4 KiB are sealed apart and not read at a start.
Only the first design in the table was ruled out by the platform. The next two were reasoned about and not built.

`faults.rs` cuts the power over 1,000 times, with unsynced sectors lost at random and half the disks nearly full.

The device and the conversations are two shelves of the one log, and `Vault::at_once` makes one frame of several transactions. So a message enters the history and leaves the inbox together, and so does a send
with its entry. The usual way, with idempotency keys and a stored last number, takes three commits a send and repair code at each start. The price here is that the device believes in commits that may then fail, so it is opened again after any failure.

## No pointers between Rust and JavaScript

The module has one export with no arguments. A turn comes on standard input and its outcome leaves on standard output, and the store uses `std::fs::File`. That takes some 100 lines of WASI in the worker,
and no `unsafe` block. The store is tested natively, beside the others.

## Clocks

`performance.now()` may stand still in sleep. The wall clock cannot take its place, since a clock that is set ahead would lengthen validities. So when the wall clock gains 2 s, the device is opened as after a reboot.
A bundle that is queued between two such reboots counts its validity from the last contact. With the command's 24 hours, a day offline would have cost messages, which is why the app's are valid for 7 days.

## What went wrong

- **A start with 10,000 messages took 3.9 to 4.8 s.** The first guesses were Argon2 under `opt-level = "s"`, and memory growing by pages. Timing the file calls showed 0.3 s with an empty store, and 6 ms of reads.
  The replay compared the two files' frames once for each change in the frame. Comparing once a frame gave 0.65 to 0.86 s.
- **Offline, the app said "Connecting" for over 20 s.** It waited for the device's first `Delayed`, which comes when a search ends. Chromium holds back new WebSockets after failed ones, which is the likely reason that none did. The word now lasts 4 s at most.
- **"On hold" stayed after the mail had come.** A relay names held mail only in a verdict. The app asks for a new one when something comes from a held sender.
- **With 20 open orders to 990 members, a send took up to 0.9 s, and bundles left late.** The view was made every 100 ms and took longer than that, so every turn made one. It now waits three times its own cost.
- **On a phone, an open conversation hid an order in another.** A screenshot showed that. A line above the conversation now tells of it.
- **After room was made, a full phone could still get nothing.** `room` did not count what the open transaction had added, so the device took a batch that could not fit. One browser run in three showed it.
- **One kill could cost a value its second copy, and three the whole store,** as a review found. A kill cut a copy between a frame and its long values. The next start compared values only behind frames that differed, so that file stayed short, and after a torn write to the other, neither ended where the log did. The fault test's logs were all below one step of a copy, 1 MiB.
- **A commit by compacting could fit in one file alone,** as when texts grow sixfold in the history's JSON. No write fitted after that, a revocation's neither. Such growth is now tried for first.
- **With no byte free, a revoked phone did not wipe itself.** The device rolls back what it cannot store, a revocation too. The log now holds a reserve of 256 KiB as a row, gives it up at the first refusal, and keeps the last of it from bundles.

## Size and start, as of 0.5.0

The first load is 1.38 MB. With 10,000 messages, a start takes 0.76 to 1.2 s, unlocking included (that test of `app/test` alone, on a busy AMD EPYC).
