# restore-42: a write-off let a rolled-back authority open without a committed revocation

**Found by** the simulator, once it could restore the authority while a relay's copy was lost, and then shown on real processes.

**How it showed.** Three relays of five saved a revocation. The nodes were rolled back, and heard only the other two. One of the three was dead, and the operator wrote it off with the root key. The authority opened at once, and the revoked edge delivered.

**Cause.** Half of the witnesses meet any majority of them. The write-off made the witnesses four, and two of four do not meet three of five.

**A wrong guess.** The run also had an old disk at one of the three, which seemed to put it outside the promise. That disk had the revocation.

**Fix.** The log counts the witnesses that were written off since its last checkpoint. A leader must hear half of the set with those counted in, or else all that are left.

**Tests.** `a_write_off_spares_no_hearing_of_a_relay_that_may_be_the_last_to_have_a_revocation`, and the scene `test_a_write_off_does_not_spare_hearing_the_last_relay_with_a_revocation`. Both failed before.

**Cost.** A number in snapshots, in format 4. With two relays of three down, writing off only one no longer starts deliveries: the other must return, or be written off too.
