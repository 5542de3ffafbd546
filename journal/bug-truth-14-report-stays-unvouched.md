# A report stayed unvouched with every node back

**Found by** an independent tester of time and restarts.

**How it showed.** Two relays were down during a revocation, and came back 20 s later with their disks. The report had "no word from" both for good.

**Cause.** They became whole by merging from the third, which had purged the mailbox. That rightly keeps them from counting as two whole custodians. But the other rule, that all three are enough,
also refused them: it wanted all three within 15 s, and did not tell a peer's purge from a relay's own.

**Fix.** A testimony says whether the relay itself has purged. All three vouch together if none has, and one was whole before any purge. A bundle could then be missing only if two zones had lost it.

**Test.** `custodians_that_return_after_the_purge_vouch_with_the_first_unless_they_have_purged_too`.

**Not fixed.** If every node is killed in the moment after the commit, the report stays unvouched. A restarted relay cannot tell whether its last boot had purged. That needs a record on disk before the purge,
and a purge that waits until the authority has logged the testimony. We tried to read the same from the last saved checkpoint, but a relay with no lease purges after two minutes all the same.
