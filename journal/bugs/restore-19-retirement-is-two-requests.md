# restore-19: a retirement that was cut short spared the key of a lost rotation

**Found by** comparing the fix for [restore-5](restore-5-retirement-never-finished.md) with its issue, and shown on the logic and on real processes.

**How it showed.** A restore lost a rotation that only a seized node knew of. A retirement was then cut short after its first request, exited with 3, and was not repeated. The authority finished it, but the lost key had the new key's epoch and stayed in force.

**Cause.** The first request took the next epoch that the authority knew of. The command passed the epoch in `FILE.epoch` only with further requests.

**Fix.** The first request passes that epoch. It fills the gap with cards whose secrets are thrown away, so release 0.3.0's relays and phones still see no gap.

**A wrong guess.** That one request cannot do it: whatever keys it carries, a lost request carried the same epochs. That holds only for a root key that remembers nothing, and since
[restore-16](restore-16-retirement-spares-lost-keys.md) it has the note. The second request stays, for a copy of the root key that lacks the note.

**Tests.** `one_request_retires_the_key_of_a_lost_rotation_too`, and the scene `test_a_retirement_that_is_cut_short_covers_the_key_of_a_lost_rotation`.

**Cost.** One field in `rotate_signer`. If a restore loses a request that skipped epochs, only a root key with its note retires that request's key.
