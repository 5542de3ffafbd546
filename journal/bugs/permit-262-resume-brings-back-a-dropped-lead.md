# permit-262: `resume` brings back a lead whom a roster has dropped

**Found by** an independent reviewer of [permit-231](permit-231-sync-lifts-a-suspension.md)'s fix, which caused it. Rank 2.

**How it shows.** A key in doubt has synced a roster that makes a phone lead of the fleet. While `suspend --issued-by` holds that, a good roster drops the row. After `resume --issued-by` the phone gives the fleet orders, until the next sync. In 0.5.0 no roster ended such a lead.

**Cause.** The sync passes over a suspended membership where the fill would keep the device. But the fill would keep it only as a member. The model was taught the same rule.

**Fix.** A sync passes over nothing. It can, because the suspension now stays with the key's act. See [acts and grounds](../acts-and-grounds.md).

**Tests.** `test_resume_brings_back_a_dropped_lead.py` and `model::filled`.

**Review.** A reviewer read the fix, and tried nothing new.
