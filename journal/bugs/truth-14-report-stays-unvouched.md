# A report stayed unvouched with every node back

**Found by** an independent tester of time and restarts.

**How it showed.** Two relays were down during a revocation, and came back 20 s later with their disks. The report had "no word from" both for good.

**Cause.** They became whole by merging from the third, which had purged the mailbox. That rightly keeps them from counting as two whole custodians. But the other rule, that all three are enough,
also refused them: it wanted all three within 15 s, and did not tell a peer's purge from a relay's own.

**Fix.** A testimony says whether the relay itself has purged. All three vouch together if none has, and one was whole before any purge. A bundle could then be missing only if two zones had lost it.

**Test.** `custodians_that_return_after_the_purge_vouch_with_the_first_unless_they_have_purged_too`.

**If every node was killed in the moment after the commit,** the report still stayed unvouched. A restarted relay could not tell whether its last boot had purged, and cannot become whole for an edge that has ended.
A relay that is whole now writes a note along with the revocation (`evidence/unpurged.rs`), and its next boot vouches by that. It purges only once the authority has said that the testimony is logged, and the note is taken back on the disk.
Tests: `relays_that_all_crash_before_their_testimony_is_logged_still_vouch`, and the scene's case `every-node`.

**Tried first.** Reading the same from the last saved checkpoint. But a relay with no lease purges after two minutes all the same.

**Cost.** Two small records for each revocation, and a purge that comes a round trip and two fsyncs later. Beside an authority of 0.3.0, which says nothing, it comes two minutes later.
A relay that gets no lease for two minutes after its restart still purges, since erasure comes first, and then cannot vouch.
