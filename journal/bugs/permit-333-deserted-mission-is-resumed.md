# permit-333: a deserted mission that was never suspended could be resumed

**Found by** fresh seeds of the operators' model. Rank 3.

**How it showed.** `resume --mission` of a mission with no member and no rule succeeded, though nobody had suspended it. It lifted nothing.

**Cause.** An earlier resumption had left a member suspended by name. Its measure was taken for a suspension of the mission.

**Fix.** Such measures are passed over.

**Test.** `a_resumption_that_lifted_nothing_is_no_suspension_of_its_mission`, whose seeds were seen to fail without the fix.

**Review.** A reviewer read the fix, and tried nothing new.
