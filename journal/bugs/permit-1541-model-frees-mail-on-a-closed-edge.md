# permit-1541: the model frees a leaver's mail on an edge that was closed before he left

**Found by** the operators' model, in seed 7283. The fault was the model's.

**How it showed.** `revoke --issued-by` ended both the explicit grant from `ben` to `ana` and their mission's rule, so the edge was held. Later `ben` left the roster. The authority refused to release his mail, and the model expected it collected.

**Cause.** Last reports [reach those whom they would have reached](../../docs/missions.md) had their sender stayed, and this edge would have stayed closed. The model notes an explicit grant that is ended *while its edge is held*, since that does not stop a release. It noted this for open edges too, and forgot it only if the edge was still open after the command.

**Fix.** The model notes it only for a held edge, and so allows fewer releases. The authority is unchanged.

**Test.** `a_later_leaving_frees_nothing_on_an_edge_that_a_revocation_by_issuer_has_closed`
