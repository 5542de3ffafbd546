# permit-322: the upgrade missed a mission that is no longer filled

**Found by** an independent tester of the upgrade. Rank 2.

**How it showed.** Under 0.5.0, `--members named` put someone out of a filled mission while its order waited for her. After the upgrade, the lead's phone was replaced with `--broken`. She collected the order, even if `mission set` was repeated.

**Cause.** [permit-200](permit-200-dropouts-collect-orders.md)'s fix named an earlier release's dropouts only for missions that are still filled. Nothing but a leaving stops a replaced sender's order.

**Fix.** The audit trail tells which missions were once filled. For each, the upgrade's revocation names every phone that is no member, is older than the mission's rule, and has a grant from a present or former member.

**Not chosen.** To go by zones, since 0.5.0 kept only a device's present one. To pass over missions that were narrowed long ago, since the rule's date moves with any later `mission set`.

**Cost.** Those phones can no longer give that mission orders from outside, as after a narrowing under 0.6.0. That includes one that was never in the mission's zone.

**Test.** `test_upgrade_misses_a_mission_that_is_no_longer_filled.py`.

**Review.** A reviewer upgraded live networks with a mission that was narrowed to a zone, narrowed twice, or whose lead was replaced under 0.5.0. The dropout collected nothing, and a lead who stayed got the order.
