# permit-810: a return to the roster hid a lead whom a thief had appointed under 0.5.0

**Found by** looking for the mistake of [permit-721](permit-721-return-under-0.5.0-hides-a-thiefs-place.md) in ordinary missions.

**How it showed.** Under 0.5.0 a stolen key made a member a lead. The owners' rosters left her out once, and listed her again without a word on leads. After the upgrade `revoke --issued-by` matched nothing, and she still led.

**Cause.** A return gives a lead her part back, under its own issue. `earlier_grounds` looked behind an earlier release's leaving only in filled missions.

**Fix.** It also does so for the leads of other missions.

**Test.** `test_return_under_0_5_hides_a_thiefs_lead.py`, with a return before the upgrade and one after it. Both failed before. She is taken out of the mission, and the answer says so.

**Cost.** `--issued-by` reads the audit trail again for each such lead.

**Review.** On real programs, the result is that of the same theft without the night off, and four good leads stayed. `suspend --issued-by` and restores were not tried.
