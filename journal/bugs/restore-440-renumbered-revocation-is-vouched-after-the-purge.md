# restore-440: a relay vouches for a purged edge once its revocation has a new number (open)

**Found by** a reviewer of restore-211's fix, in the relay's logic tests. Rank 3.

**How it shows.** A relay testifies to a revocation, and purges the edge. A restored authority has given that number to another change, and orders the same under the next. The relay testifies again, as whole and unpurged, and without the bundle that had waited. Two such testimonies would make a vouched report that lacks it.

**Cause.** `Testifier::summon` takes each new number for a first summons. The archive has the first testimony, but under the old number.

**Tried.** No fix. Three tries on real processes gave no such report: the authority waited for the missing relays, or the revocation stayed pending.

**Test.** `testimony_on_a_renumbered_revocation_counts_what_waited_or_admits_the_purge` is expected to fail, after its control has passed.
