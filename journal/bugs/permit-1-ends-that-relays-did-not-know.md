# A mission's end needed a live leader

**Found by** an independent tester of field use.

**How it showed.** A running mission was given an end. With the authority down at that moment, a member collected its order 3 s later under the old lease, and 18 s later under a new leader that had 10,000 devices to walk.

**Cause.** Relays kept the 30-day grant. Only the leader's timer knew of the earlier end, because a shorter edition of a grant travels slowly and nothing waits for it.

**Fix.** A new measure, `LIMIT_GRANT`, goes into the revocation of whatever change leaves a grant longer than its permission, and commits with it. Each edition of a grant bears the number of the last limit
that it knows of, and the gate cuts older editions. So a renewal passes a limit with no further revocation, and a restore cannot bring the longer term back from a lagging relay.
A limit that a restore brings back without its rule is passed only by a later permit. The leader still holds the edge when the end comes, so that senders and reports hear of it, but nothing rests on that.

**Tests.** `permissions::ends::`. Three of them give relays only the revocation, and then stop the log.

**Wrong turns.** The first version let the edge simply lapse at its limit. Three existing tests rightly wanted the state `ended`, which scripts may look for, so the hold came back.
A limit that stands until another measure lifts it was dropped on paper: every renewal would have needed a revocation.

**Cost.** A protocol change. A relay on 0.3.0 stops delivering at the first limit, so all relays are upgraded before the authority, and `status` reports one that is not. `mission set --until` on a running mission now waits for a commit.
