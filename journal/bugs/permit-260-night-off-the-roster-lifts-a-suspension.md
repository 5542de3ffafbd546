# permit-260: a night off the roster lifts a suspension in a filled mission

**Found by** an independent reviewer of [permit-231](permit-231-sync-lifts-a-suspension.md)'s fix. Rank 1.

**How it shows.** A stolen key puts a phone into a filled mission, by name, by a zone or by lifting an exception. `suspend --issued-by` stops its orders. One roster leaves the phone out and the next lists it in its own mission only, and the orders flow. 0.5.0 does the same, and cannot suspend the zone at all.

**Cause.** The leaving takes the suspension's place. The thief's reservation, zone or lifted exception outlasts it, and brings the phone back. The operators' model forgets a suspension with its record too, so it agrees.

**Fix.** The command suspends the key's acts too, and no roster ends that. See [acts and grounds](../acts-and-grounds.md), also for the cost.

**Tests.** `test_night_off_the_roster_lifts_a_suspension.py` and `model::filled`, both seen to fail without the fix.

**Review.** On real processes, a joining, a zone and a lifted exception each stayed suspended with 0.5.0 relays and phones, with a new phone, and across a restore before or during the night off. So did two keys' acts, with one resumed. A night off during the upgrade showed [permit-460](permit-460-upgrade-forgets-a-leavers-suspension.md).
