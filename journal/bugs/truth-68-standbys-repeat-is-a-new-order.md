# truth-68: a standby's repeat was addressed and dated anew

**Found by** an independent tester of the clients, first in a random history.

**How it showed.** The primary sent order 17, ben joined, and order 18 overruled it. The standby repeated both, as the manual says. ben got 18 and then 17, unmarked.
A repeat also delivered an order that was *cancelled* or *withheld*, to a joiner, to a new phone or under a new grant.

**Cause.** Every guard against a restored sender goes by the time of queueing. A standby has no record of the first attempt, and signed today's time.

**Fix.** With failover on, a keyed bundle takes no position until the sender's own custodians have kept its time under a mark, or have told of an earlier attempt's.
A repeat takes that time and counts as queued for no grant, so the guards for a backup do the rest. See `outbox/attempts.rs`.
One guard was missing: a repeat can stand behind a newer bundle in its own line, and the recipient now marks it `late` there too.

**Tests.** The scenes in `test_repeats.py`, which also demand that a new keyed order goes unmarked, `a_custodian_that_missed_the_first_attempt_tells_of_it_all_the_same`,
and `first_attempts_are_limited_and_leave_room_for_what_is_given_up`.

**What failed.** A repeat within 2 s of its first attempt claimed a close time. Relays then mixed the two branches, with a `branched` notice at each turn, which a test of takeovers refused. A repeat now claims none.

**Dropped on paper.** Taking every keyed bundle for queued at any time since the copy was made. No copy knows that it is the standby, so every new order to a regranted edge or a new phone would end in doubt for up to 30 days.
Doubting only what expires before the primary's last bundle does the same to any new order with a shorter validity.
Marks for what is cancelled or withheld miss a primary that died before it heard, and the overruled order.

**Cost.** With failover on, each keyed bundle waits for one exchange with two whole custodians of its sender. They answer 20 such frames a second after a burst of 32, each for up to 32 bundles.
In a debug build, one `sync` of 3,000 keyed bundles took 4.6 s. A repeat of an order that was cancelled for all now ends as `in_doubt`. Relays of 0.3.0 keep no times.

**Left open.** [truth-71](truth-71-standby-cancels-only-for-todays-members.md) and [truth-72](truth-72-first-attempts-past-the-limit.md).
