# permit-101: a stolen key's `grant add` erased a mover's leaving

The fix below has given way to [closing all that the key touched](../issued-by.md).

**Found by** an independent tester of the operator's tools.

**How it showed.** `ana` moves to another mission, so her explicit edge is left to lapse. The stolen key grants it again. `revoke --issued-by` put its end back, but the next `grant sync` or `grant renew` extended it, and she went on collecting.

**Cause.** An edge is left to lapse only if the leaving is later than its last issue. The command took back the term, and the issue stayed.

**Fix.** An extension that has been taken back whole no longer counts as an issue there, nor do the renewals after it. That follows from what a grant keeps anyway, so it outlasts a restore.

**Test.** `test_a_movers_edge_still_lapses_after_the_runbook`, and `a_movers_edge_is_left_to_lapse_again_unless_a_good_key_has_granted_it_since_the_move`.

**Cost.** The same holds if a sync cuts a good key's extension back whole. `grant add` grants that edge again.
