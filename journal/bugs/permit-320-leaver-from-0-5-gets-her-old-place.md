# permit-320: a leaver from 0.5.0 gets her old place for good

**Found by** an independent tester of the upgrade. Rank 1.

**How it shows.** Under 0.5.0, a roster puts someone in another zone's filled mission, and a later one leaves her out. Once she is listed again, before or after the upgrade, no roster ends that place. Rehired into an ordinary mission alone, she gets the filled one's orders, and gives them if she had led it. The guide to upgrading says that a sync ends such places, "leads too".

**Cause.** `take_leaving` counts every leaving that 0.5.0 logged together with the roster's as a reservation, whoever had given the place. Her return makes that a reinstatement, which `is_from_roster` passes over. So [permit-202](permit-202-roster-never-takes-back.md)'s fix does not reach her.

**Fix.** An old reservation counts only if the audit has a `mission join`, `mission move` or `device add` for it, and no later `mission leave`. That entry also gives `--issued-by` its author.

**Test.** `test_leaver_from_0_5_gets_her_old_place_for_good.py`.

**Cost and limits.** A sync reads the audit once for each such place. An old joining still counts if a roster had ended it before the mission was filled, and a later roster gave the place again.

**Review.** A reviewer read the fix, and tried nothing new.
