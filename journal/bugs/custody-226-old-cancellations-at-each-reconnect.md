# custody-226: old cancellations crossed the zones at each reconnect

**Found by** an independent tester of overload.

**How it showed.** After 2,000 cancellations, each empty reconnect of their recipient moved 260 to 520 KB between the zones.

**Cause.** A summary said nothing of notes, so each answer brought all of them.

**Fix.** Both sides deal the notes into up to 256 heaps, by their ids. The summary has a hash of each, and only heaps that differ are sent (`custody/notes/comparing.rs`). A note that the asker's disk had no room for is left out of its hashes, since only its coming again has it written.

**Dropped on paper.** One hash for all would bring everything again for one new note. A sum of hashes is cheaper to keep, but senders choose the ids, and could make one cancellation hide another.

**Tests.** `test_old_cancellations_cross_zones_at_every_reconnect.py`, and `and_bring_few_of_the_notes_that_the_asker_has`, which moved 1.26 MB without the fix.

**Cost.** Both ends of a merge now list and hash the notes. That was not timed. A peer on 0.5.0 still sends all.

**Review.** With 300 old cancellations, a relay that was down for one more did not hand that bundle over, also with 0.5.0 as the asker or as its peers. A note's coming again had also freed late pieces ([custody-623](custody-623-late-pieces-stay.md)).
