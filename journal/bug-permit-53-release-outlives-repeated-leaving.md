# permit-53: a release may outlive a leaving by both ends (open)

**Found by** [the model](model-of-overlaps.md), in seed 338624. It has not been shown on real processes.

**How it shows.** A leaver's last reports are released. She and their recipient then both leave a mission that neither was in, and the command is repeated. The authority still hands the reports over, and the model takes the release back.

**Tried.** Only reading. The model gives a repeat its first attempt's step, and so may take it for a later leaving by the recipient. Then the model is what is wrong.

**Test.** `the_model_agrees_on_a_release_after_both_ends_leave_a_mission_twice` is expected to fail.
