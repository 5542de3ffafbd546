# permit-321: a roster's move under 0.5.0 keeps a phone out of a fill

**Found by** an independent tester of the upgrade. Rank 3.

**How it shows.** Under 0.5.0, a roster moves someone out of an ordinary mission. After the upgrade, that mission gets `--members` for her zone. She gets none of its orders, and no roster that states her zone brings her in. The guide to upgrading does not say so.

**Cause.** A leaving from before 0.6.0 has no kind, and counts as an exception. So [permit-205](permit-205-good-phone-stays-out.md)'s fix does not reach it.

**Fix.** An old leaving that bears the date of a `device sync` in the audit is no exception. Entries of 0.5.0 replay as they did, since no fill took anyone back then.

**Not chosen.** To log new measures for all old leavings at the upgrade. Relays would hold those phones' untagged mail anew.

**Test.** `test_rosters_move_under_0_5_keeps_a_phone_out_of_a_fill.py`.

**Cost.** Under 0.5.0, `mission leave` of someone who was out already logged nothing, so it keeps her out of no fill. Run it again.

**Review.** A reviewer read the fix, and tried nothing new.
