# permit-320: a leaver from 0.5.0 gets her old place for good (open)

**Found by** an independent tester of the upgrade. Rank 1.

**How it shows.** Under 0.5.0, a roster puts someone in another zone's filled mission, and a later one leaves her out. Once she is listed again, before or after the upgrade, no roster ends that place. Rehired into an ordinary mission alone, she gets the filled one's orders, and gives them if she had led it. The guide to upgrading says that a sync ends such places, "leads too".

**Cause.** `take_leaving` counts every leaving that 0.5.0 logged together with the roster's as a reservation, whoever had given the place. Her return makes that a reinstatement, which `is_from_roster` passes over. So [permit-202](permit-202-roster-never-takes-back.md)'s fix does not reach her.

**Why it is open.** No fix has been tried. The audit says whether `mission join` ever named her.

**Test.** `test_leaver_from_0_5_gets_her_old_place_for_good.py`, which is expected to fail.
