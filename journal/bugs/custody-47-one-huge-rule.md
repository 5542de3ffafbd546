# custody-47: ending the rule of one huge mission stalled the authority

**Found by** trying what custody-46's fix left out.

**How it showed.** `mission set M --talk none` for a mission of 700, with 489,300 edges, exited with 3. Leaders came and went for as long as the command waited, and relays paused for about a second each time.

**Cause.** Each node looked at all the mission's edges in the one turn that applied the entry.

**Fix.** Such a rule goes in parts. Each sets the whole rule, and decides the edges of some members. The command is done when the last is committed.
If it dies half way, the leader makes the other edges fit the rule by itself, and a repeat goes through all members again.
The first part also looks at every release of held mail, since only that part sees the rule before and after.

**Tests.** `permissions::huge_rule`, and the heavy scene `test_ending_the_rule_of_one_mission_of_700_pauses_no_relay`.

**Cost.** The command has a number and a line in the audit for each part: about 30 for that mission.

**What is left.** `--issued-by` still takes a key's rules back in one entry, however large.
