# permit-75 (open): `resume --mission` fails once the mission has no member and no rule

**Found by** reading, and shown on the authority's logic.

**How it shows.** A mission is suspended, and all its members move to others. The command says that there is no such mission, and they stay suspended until they are resumed by name.

**Cause.** A mission that is not in use counts as unknown.

**A possible cure, not tried.** Accept the name while a suspension has it as its cause. A repeat must then still find its first attempt, and a restore may have forgotten the name.

**Test.** `a_mission_that_all_have_left_can_be_resumed`, expected to fail.
