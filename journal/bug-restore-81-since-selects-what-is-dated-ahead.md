# restore-81: `--since` selects earlier acts that are dated ahead

**Found by** reading, as what was left of [restore-33](bug-restore-33-order-after-the-time-is-set-back.md), and then shown on the real programs.

**How it shows.** An operator adds a device while the network's time is five hours ahead. The time is corrected, and the operator's key is lost after that.
`revoke --issued-by --since`, with the true time of the loss, selects that device. Its preview names it. Confirming would revoke a good phone.

**Cause,** by reading. `--since` goes by the dates that the audit shows, not by `Dates::moment`.

**Open.** No fix was tried. The present error is on the safe side, and a fix must not miss a thief who acted before the step.

**Test.** `test_since_spares_what_was_issued_earlier_while_the_time_was_ahead`, expected to fail.
