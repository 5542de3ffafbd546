# permit-75: `resume --mission` failed once the mission had no member and no rule

**Found by** reading, and shown on the authority's logic.

**How it showed.** A mission is suspended, and all its members move to others. The command said that there is no such mission, and they stayed suspended until they were resumed by name.

**Cause.** A mission that is not in use counts as unknown.

**Fix.** For a resumption, such a name stands for the phones that were ever suspended with it. The list of revocations has those, so a repeat finds them too, and a restore need not know the name.
A key that is limited to missions is still refused, since those phones are beyond it.

**Test.** `a_mission_that_all_have_left_can_be_resumed`. The model of operators' commands follows it too.
