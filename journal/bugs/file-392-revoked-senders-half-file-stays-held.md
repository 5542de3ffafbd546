# file-392: a revoked phone's half-sent file stayed `held` until it expired

It was left of [file-5](file-5-file-stays-coming.md), whose author named it.

**Cause.** One relay's missing piece proves no loss, and only a sender could ask two.

**Fix.** The news says that the file is stranded, and the recipient then asks for its slips. In that poll each whole custodian that knows of the revocation names the file's first hole. If two name the same, the file ends as `withheld`.

**Why that is safe.** Any two whole custodians have each accepted piece between them, and neither admits another from that sender. The third may still have the piece, alone. Then the file was not accepted, and the gate would have held it.

**Cost.** One poll for each such file, and one every 30 s while the custodians disagree. A file that is whole in quarantine costs none.

**Tests.** `test_it_is_not_called_held_for_good`, `a_hole_lasts_only_if_its_sender_is_revoked_and_two_custodians_have_it`, `a_revoked_senders_file_ends_once_its_slip_shows_a_lasting_hole`.

**Review.** The side of the relay was read, and the scene run. Nothing else was tried.
