# file-22: a half-sent file stays *coming* until its restored sender writes again

Open. It is what is left of [file-5](file-5-file-stays-coming.md).

**How it shows.** A sender is restored between a text and its file, and connects, but sends that recipient nothing more. The file is *coming* until it expires or is declined, as if the sender were offline.

**Cause.** Only the recipient's custodians know of the file, and the sender turns to them only with a bundle or a request for receipts.

**What would end it.** A survey of all its edges at each start, which every phone would pay for on every wake. Or a note in the sender's own mailbox, for which relays have no path between partitions. We built neither.

**Test.** `test_a_file_that_nobody_has_ends[False]`.
