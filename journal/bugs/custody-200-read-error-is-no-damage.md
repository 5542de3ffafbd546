# A passing read error destroyed accepted mail

**Found by** an independent tester of the store.

**How it showed.** The runs' modes were wrong on all three relays during one `recv`. All 100 accepted bundles were written off, and the phone heard *caught up*.

**Cause.** Four places each decided what a failed read meant. Reads for phones and peers turned any error into empty data, which failed its checksum. The relay then asked its peers, which made them
read and write off their own copies. Below that, the disk thread turned every `EIO` into zeros at once, also at a start, and a file under a covered or renamed folder counted as missing.

**Fix.** `store/src/unreadable.rs` alone judges a failed read of a segment, for phones, peers, sorting, sweeps and the scrub.

- The records stay, and the read is tried twice a second.
- Two errors can become damage, after a minute: the file is missing from a folder that is still the store's, or the medium refuses blocks twice while it reads others past the cache (`disk/medium.rs`).
- After one further failure the relay resets the phone's link, so that it tries another custodian. A merge's answer ends as incomplete. `status` says `disk_unreadable`.

**Tests.** `read_errors::` in the store has seven errors, four readers and the start, passing and lasting. Without the fix its first case lost 147 of 150 records. `read_errors::` in the relay strikes one relay or all,
and so does the simulator's scene `read-errors`. `test_passing_read_error_destroys_mail.py` is the tester's. Bad blocks on reading are tested only against a stand-in for a file.

**Dropped on paper.** Counting a failing read as one that hangs would have reused the withdrawal. But expiry reads too, so one bad file on each custodian would have stopped every mailbox.
Believing `EIO` after a minute, with no look at other blocks, loses everything when shared storage is out for two.

**Cost.** A really missing file or bad block is repaired a minute later. A start has no minute to spare, and believes a block that fails twice, a second apart, on a disk that reads others. If no block of a
long file can be read, the relay does not start until the file is removed.

**Review.** On real processes with `EIO`, a phone got all its mail from the one custodian that could read it. With another bad block on each of the three, it heard *delayed*, and had all 100 bundles on its next call. Removing an unreadable file brought its mail back. Found: custody-233 and custody-234.
