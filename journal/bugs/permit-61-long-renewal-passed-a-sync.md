# permit-61: a long `grant renew` passed a `grant sync` that came in its middle

**Found by** reading. It was shown on the authority's logic, with 200 edges.

**How it showed.** The sync gave the edges 10 days, and the rest of the renewal then gave them 30. Neither order of the two commands would.

**Cause.** A renewal left its lane after its first entry, so that no withdrawal waits for it, and went on by its old plan.

**Fix.** It takes its lane again for each entry. If a sync has come between, it stops, says how far it got, and exits with 1.

**Test.** `a_long_renewal_passes_no_sync_that_comes_in_its_middle`.

**Not chosen.** Making the sync wait would hold withdrawals up for minutes. Planning anew would lengthen terms just after the sync had said done.

**Cost.** Such a renewal must be repeated, and a long one pauses for rosters and changes to missions.
