# http-694: a keyed change that was answered with 503 is not noted

**Found by** the fix of [http-600](http-600-late-repeat-on-other-routes.md), as what it left. Rank 3.

**How it showed.** A keyed change took effect, but its caller got 503. If its first repeat came only after the change was undone, or the name had a new key, it was done again. A joining undid a later leaving, and an operator's next key was revoked.

**Cause.** The note follows the answer, since a repeat after 503 may have the rest to do.

**Fix.** Each entry of a keyed request now also notes, on a card, how far the audit trail had come with it. While no other operator's command has changed anything since, whatever a repeat finds to do is the rest, and it does that. After that it counts as answered: it gets 200 if the change holds, and is otherwise refused. Each request of a route has its own card, so an import's leads are still appointed after its rows were left pending.

**Not chosen.** A note that says *finished*. Most handlers do not know which entry is their last, and half a job can be undone too.

**Cost.** A second card for each keyed request that logs anything. A long change that has lost its leader half way needs a new key if any other change comes before its repeat, even an unrelated one.

**Tests.** `permissions::unanswered`, in the logic rig: after *pending*, a lost leader and a restore. The two for a later leaving and a next key failed without the fix. The other two guard that a repeat is still answered, and still does the rest.

**Review.** On real programs, killed the admin API while a leaving and an operator's revocation waited for their commit. Their late repeats had been done again, and are now refused. Repeated 24 keyed changes amid another operator's, after *pending* and after kills of the leader and of the admin API. One met the cost: a sync of seven rows was refused with a new lead not yet appointed.

A second review froze the relays for a joining's 503. After a leaving, its repeat was refused, also after an election and a restore, and after an unrelated change it got 200. Blackouts showed restore-840 and restore-841.
