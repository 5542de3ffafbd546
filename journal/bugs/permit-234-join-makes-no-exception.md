# permit-234: `mission join` made no exception for a listed member

**Found by** an independent reviewer of [filled missions](../filled-missions.md).

**How it showed.** A roster had made hq the fleet's lead. The operator ran `mission join everyone hq --lead`, and dropped that row. The next sync left the fleet with no lead (rank 2).

**Cause.** A joining that changes no part was dropped. That was harmless until [permit-202](permit-202-roster-never-takes-back.md)'s fix made a membership's origin matter.

**Fix.** Such a joining is logged, and the membership gets its issue. A suspended one is left alone, since a new issue would resume it.

**Tests.** `test_join_makes_no_exception_for_a_listed_member.py`, seen to fail without the fix, and `model::filled`.

**Cost.** A joining of a filled mission that changes no part reads the audit trail once.

**Review.** A joining by name outlasted a roster that listed it in the same part. [permit-263](permit-263-roster-ends-a-joining-by-name.md) has two cases where it does not.
