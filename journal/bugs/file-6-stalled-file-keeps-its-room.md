# file-6: a file of which nothing came kept its room

**Found by** an independent tester of phones.

**How it showed.** Ben's film is announced, and he loses his signal. Another sender's map, which fits the disk, is `no_room` until the film expires.

**Cause.** The phone set aside the whole rest of every file that it had asked for.

**Fix.** Room is set aside only until the relay has sent what it has, or calls the file held. After that each piece is taken only if the rest of its file still fits. The file that took the last piece therefore always fits, so two half files cannot block each other. One that only waits its turn is *coming*, and not `no_room`.

**Not built.** A timer for stalled files. A short `sync` would end before it ran out.

**Cost.** If a stalled file goes on when its room is gone, what is on the way is fetched again later.

**Tests.** `test_a_file_that_fits_is_fetched`, `a_file_of_which_nothing_comes_keeps_no_room_and_takes_none_that_is_gone`.
