# A file has its bundle's promises

Since 0.7.0, [a receipt always waits for its slips](receipts-wait-for-slips.md), where below it follows them at once, and [some files end by other rules](ends-of-files.md).

[The lane for files](files.md) got the gate, repair and erasure for nothing. What it did not get was its bundle's *fate*: the sender decided by itself when to stop a file, and only a bundle that was soon freed named it.
Plain use then destroyed accepted files (file-1, file-2, file-21), or left them without an end (file-5, file-12, file-18).

## One function

A fence is for good, so the question is who may ask for one. `Cue::of` in `outbox/files/course.rs` reads the bundle's state and its request to cancel, at each change of either, and says go, pause, stop or end.
Beside it remain only facts that nobody can undo: the expiry, a revoked edge, a recipient that takes no files, its receipt, and a hole at two whole custodians.

The pause is not stored. A new stored state would have changed the format, and a stored *stopping* of 0.5.0 may be fenced already, so it could not double as one. It is read from the bundle's record.

## A recipient that has forgotten

| option | outcome |
| --- | --- |
| Keep the bundle's receipt back until its files have come | The gateway did. Receipts are cumulative, so one file that never came kept back all later ones (file-13). Plain `recv` puts every file off |
| Relays offer the pieces that nobody asks for | A piece has no name, type or place in the list. A file that has not begun, or is cancelled, is never mentioned |
| The sender adds a piece with the file's line of the list | Gate and erasure come free. But the senders are phones, which are updated last, and an old recipient would never free it |
| The list rides in a receipt for the file | Reminders would bring it for nothing. Relays of 0.5.0 drop a link over a receipt that they cannot parse, and receipts outlast erasure |
| The recipient leaves a *slip*, sealed to itself | Chosen, and the only one built. It needs nothing of senders |

A slip is a note, so merges and cleaning cover it. It is kept and sought by the poll that marks already had: two zones fsync it, and a search hears one of those. It goes ahead of the receipt on every link until then, so a receipt waits only for a byte budget to pay for it.

- **A slip names its bundle's position.** An unconfirmed report comes to the standby again and lists its files itself. Taking its slip too would deliver the file before the report, and then call it `restored`.
- **The store remembers each file that it has listed,** or a slow custodian's slip would bring a removed file back.
- **The device's key opens a slip,** so P6 covers it. It is freed as a secret of its edge, and a suspended phone gets none.
- **To a relay of 0.5.0 it is a mark of all zeros.** With the lane and the file in the usual fields it would have been a fence.

## A sender that has forgotten

A recipient cannot tell a restored sender from a slow one. Even a new branch does not show it, since the backup may hold the bundle and all its pieces.
But with slips a relay knows which files are awaited, and names the unfinished ones to a sender that turns to the edge. One that knows nothing of such a file asks all custodians, and fences it on the same proof as any loss.
An accepted file has no hole at two whole custodians, so it is left alone.

## The checkers

Both excused every file that was sent before any restore of its recipient, which is exactly file-12. They now excuse one only if the recipient was told `restored` of it. They also fail an accepted file that ends with no cause, and a falsehood to its sender.
The simulator had drawn files beside leavings all along. It missed file-1 because it took `not_member` for true of any order, and file-5 because it looked only at what senders still had.

**Review.** An independent reviewer found [file-30](bugs/file-30-slip-passes-a-closed-gate.md) and [file-31](bugs/file-31-gateway-signs-though-slips-are-refused.md) in this design, and file-32 to file-34 beside it.
These held, once each on real processes: two takeovers in a row; a takeover with a zone cut off, mended or dead; a file 70 texts back; a sender that the standby had never heard of, among 3,000; one relay on 0.5.0; 60 files on budgets from 3,000 bytes; a half-sent file that is cancelled.
A standby that writes while its primary still uploads ends that file as `damaged` at both ends, before it is accepted. A slip holds no key, and none was on any disk 197 s after a revocation, though one relay was away and one crashed.
