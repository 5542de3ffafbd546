# `sync` was *done* before the directory had come

**Found by** an independent tester of the frames.

**How it showed.** `postern contacts` listed 0 of 40,000 contacts, with exit 0, every time.

**Cause.** The device took the pong after its Hello for the directory's end. Relays had since begun to send papers in slices, and to answer pings at once.

**Fix.** A `Synced` frame ends each series of papers and reminders, for a device that asks. `contacts` goes on for as long as a directory is still coming.

**Tests.** `progress::a_pong_does_not_end_the_directory`.

**Cost.** A new frame. With a relay of 0.3.0, the pong is still all that there is to go by.
