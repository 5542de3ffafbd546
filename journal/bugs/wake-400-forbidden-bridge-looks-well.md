# wake-400: `status` did not say that every push was forbidden

**Found by** an independent reviewer of wake-4's fix, which caused it. Rank 2.

**How it showed.** After one good push, a service answered 403 to all. After 90 s and 43 refused pushes for three phones, `status` had no `wakes_failing`. Before that fix it told within seconds.

**Cause.** 403 also answers a bridge with a new key or a wrong clock. It was passed on as an unknown token, of which a relay excuses 19 in a row, which is all of a small fleet.

**Fix.** A 403 speaks of one subscription only if that service has accepted a push from this bridge, and has forbidden no other subscription since.

**Test.** `test_status_is_well_while_every_push_is_forbidden.py`, and one in `standing.rs`. `test_push_bridge.py` wants 502 for a first 403 again.

**Cost.** Two phones with an old key's subscriptions can degrade `status`, and so can one at a bridge that has made no good push yet.

**Review.** With a bridge beside each relay, `status` told within 10 s that a service forbade every push, also for a single phone. All were woken within 10 s of its end, and `wakes_failing` was still there 30 s later. One old subscription among three kept it there for all of a minute, as the cost says.
