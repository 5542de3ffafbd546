# permit-721: a return under 0.5.0 hides a thief's place from `--issued-by` (open)

**Found by** an independent tester of the upgrade, who played one random history on 0.5.0, on 0.6.0 and across the upgrade. Rank 2.

**How it showed.** Under 0.5.0, a stolen key's roster listed a phone in another zone's filled mission. The owners' rosters left the phone out once, and listed it again without that mission. After the upgrade, `revoke --issued-by` matched nothing and exited with 1. The phone collected that mission's orders, until the next sync took its place away.

**Cause.** Release 0.5.0 gave a returning leaver all her places back, under the issue of the roster that listed her again. `earlier_grounds` traces such a place to a joining by name, but not to a roster.

**Open.** No fix has been tried.

**Test.** `test_return_under_0_5_hides_a_thiefs_place.py` is expected to fail.
