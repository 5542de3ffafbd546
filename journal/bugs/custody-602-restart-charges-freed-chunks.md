# custody-602: a restart charged freed chunks to their sender

**Found by** an independent tester of the record of clients' requests.

**How it showed.** After a relay's restart, a sender held 4 MiB for mail that was gone.

**Cause.** To free a record writes nothing, so recovery finds such chunks again. They look like an upload that is under way, and waited for an hour in their sender's account.

**Fix.** A recovered body is in nobody's account until an envelope names it or its upload goes on. It goes as before: after an hour, or as soon as its room is wanted.

**Test.** `a_restart_charges_nobody_for_chunks_that_were_freed`.

**Considered and dropped.** To discard them at once would make each upload start again after a restart.

**Review.** Only read. Nothing was found.
