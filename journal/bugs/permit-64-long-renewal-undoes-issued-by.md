# permit-64: a long `grant renew` undid a `revoke --issued-by` in its middle

**Found by** an independent tester of the fixes to `--issued-by`.

**How it showed.** The revocation let an edge lapse that the key had revived. The rest of a renewal of 12,001 edges then gave it 90 days, despite `--skip-lapsed`.

**Cause.** The renewal went on by its old plan. The fix for permit-61 had stopped it only for a sync.

**Fix.** Before each entry, and in its lane, the renewal compares each edge's term with the one for which it chose the edge. It passes over a term that anything has cut since, and does not count it. So the edge ends as if the renewal had come first.

**Tests.** `a_long_renewal_passes_over_the_terms_that_are_cut_in_its_middle`, and the heavy scene `test_a_long_renewal_does_not_undo_a_revocation_by_issuer`.

**Not changed.** A sync still stops the renewal. It also caps the terms that it lengthens or leaves as they are, and no row shows that.

**Cost.** Two more look-ups for each renewed edge.
