# truth-28: one copy's *stored* accepted the other copy's bundle

**Found by** a reader of the journal, where it stood as an argued case. It takes two copies of a rolled-back process that read from one link, so it is shown on the library's logic, and not on real processes.

**Cause.** A ticket was a bare count if its position followed the last ticket's. The copies could give that count to different bundles. The argument that this was safe missed that the predecessor can be stored by a later answer.

**Fix.** Every ticket names its position.

**Test.** `an_answer_for_the_other_copy_accepts_no_bundle_in_the_middle_of_a_run`.

**Cost.** Four more bytes in each such ticket, and in its answer.

**What is left.** A sender that still runs 0.2.0 gives two bundles one position after such a rollback. Its envelopes and receipts name no bundle, and that library takes any receipt for its own. We tried nothing there.
