# A leaver's report called a bundle *never handed* that she had read

**Found by** an independent tester of the operator's tools.

**How it showed.** With a relay dead, a leaving was pending for 10 s. The leaver collected mail on an edge that another mission kept open. The report, "as of the commit", had it as never handed.

**Cause.** Relays testified as soon as they applied the leaving. That is the same as the commit for a closed edge, but not for an open one.

**Fix.** A checkpoint says how many revocations are pending, and a relay testifies to a leaving only once that is committed.

**Test.** `what_a_leaver_reads_on_an_open_edge_before_the_commit_is_in_the_testimony`.

**Cost.** The report comes one checkpoint later, and may count as collected what came in that half second.
