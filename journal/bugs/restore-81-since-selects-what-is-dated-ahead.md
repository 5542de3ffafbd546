# restore-81: `--since` revoked what was issued earlier and dated ahead

Ended by its root cause: see [time that never goes back](../time-never-goes-back.md). What follows is the earlier state.

**Found by** reading, as what was left of [restore-33](restore-33-order-after-the-time-is-set-back.md), and then shown on the real programs.

**How it showed.** An operator adds a device while the network's time is five hours ahead. The time is corrected, and the operator's key is lost after that.
`revoke --issued-by --since`, with the true time of the loss, revoked that good phone.

**Cause.** `--since` goes by the dates that the audit shows.

**Fix.** Where only such a date puts an act after `--since`, its device is suspended as if by name, and the preview says so. Its edge is suspended and withdrawn, like one that others have issued too. The mail is kept.

**Not chosen.** Sparing those acts. An operator who takes `--since` from the audit's date of a thief's first act gives the very same command, and would spare the thief.

**Test.** `test_since_spares_what_was_issued_earlier_while_the_time_was_ahead`, and `since_destroys_nothing_and_leaves_nothing_open_that_only_its_date_puts_later`.

**Cost.** The good ones wait for the operator.
