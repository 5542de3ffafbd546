# file-22: a half-sent file stays *coming* until its restored sender writes again

It is what is left of [file-5](file-5-file-stays-coming.md).

**How it shows.** A sender is restored between a text and its file, and connects, but sends that recipient nothing more. The file is *coming* until it expires or is declined, as if the sender were offline.

**Cause.** Only the recipient's custodians know of the file, and the sender turns to them only with a bundle or a request for receipts.

**Fix.** The sender asks on all its edges once its store's file has another inode or time of birth. It asks again after pauses that double, up to a day. That also serves a restore in place, which changes neither.

**Failed.** Asking once. The sender had connected before the recipient read the text, so there was no slip yet.

**Not chosen.** Asking at each start, which every phone would pay for on every wake. A note in the sender's own mailbox, for which relays have no path between partitions.

**Cost.** One request and one write a day, and up to about 25 in the first day of a copy. A call with under 16 KiB to spare leaves it to a later one.

**Test.** `test_a_file_that_nobody_has_ends[False]`.

**Review.** Standbys showed [file-411](file-411-lasting-link-searches-once.md) and [file-414](file-414-look-at-a-standby-ends-a-file.md). A large hub was not tried.
