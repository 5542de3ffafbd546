# restore-440: a relay vouches for a purged edge once its revocation has a new number

**Found by** a reviewer of restore-211's fix, in the relay's logic tests. Rank 3.

**How it showed.** A relay testifies to a revocation, and purges the edge. A restored authority has given that number to another change, and orders the same under the next. The relay testifies again, as whole and unpurged, and without the bundle that had waited. Two such testimonies would make a vouched report that lacks it.

**Cause.** `Testifier::summon` took each new number for a first summons. The archive had the first testimony, but under the old number.

**Fix.** At a fork the relay reads the displaced revocations' testimonies from its archive, and gives each again under its new number. The same mistake had two more ways in: a new revocation of the same phone that the restored authority numbers ahead of the old one, and a list that is dropped with a retired key and sent anew. Testimony on any edge that a displaced revocation may have purged now says so, unless it comes from the archive.
A revocation whose purge is still held up is simply testified to again.

**Cost.** The displaced testimonies are in memory until their revocations are back: 32 MiB at most.

**Tests.** `testimony_on_a_renumbered_revocation_counts_what_waited_or_admits_the_purge`, which was expected to fail, and `a_revocation_that_comes_ahead_of_a_renumbered_one_admits_that_ones_purge`. Three tries on real processes had never given such a report.

**Review.** Only this file was read.
