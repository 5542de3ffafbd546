# permit-321: a roster's move under 0.5.0 keeps a phone out of a fill (open)

**Found by** an independent tester of the upgrade. Rank 3.

**How it shows.** Under 0.5.0, a roster moves someone out of an ordinary mission. After the upgrade, that mission gets `--members` for her zone. She gets none of its orders, and no roster that states her zone brings her in. The guide to upgrading does not say so.

**Cause.** A leaving from before 0.6.0 has no kind, and counts as an exception. So [permit-205](permit-205-good-phone-stays-out.md)'s fix does not reach it.

**Why it is open.** No fix has been tried. It errs on the safe side.

**Test.** `test_rosters_move_under_0_5_keeps_a_phone_out_of_a_fill.py`, which is expected to fail.
