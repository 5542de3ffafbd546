# Nothing renewed an earlier phone's grant

**Found by** independent testers of permissions and of clients' histories.

**How it showed.** What a broken or released phone had sent stayed `grant_lapsed` until it expired, while the edge was renewed and the new phone's mail flowed. `why` said that nothing waited.

**Cause.** Each pair of phones has its own grant. Restrictions covered them all, but renewals and `why` only the latest.

**Fix.** A grant with released mail follows its edge's renewals until that mail has expired, and a release brings it up to the edge's term. Rules, `grant renew` and `grant sync` also cover a revoked phone that has no successor yet.
A release names the edges that stay closed, and `why` counts every grant of the edge.

**Tests.** `permissions::earlier_phones::`.

**Wrong turns.** Extending the grant at the release, as for a leaver, was dropped on paper. It would have delivered over an edge that had lapsed.

**Cost.** A release can wait for custodians to save a grant.
