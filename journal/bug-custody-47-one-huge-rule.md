# custody-47: ending the rule of one huge mission stalls the authority (open)

**Found by** trying what custody-46's fix leaves out.

**How it shows.** `mission set M --talk none` for a mission of 700, with 489,300 edges, exits with 3. Relays apply its revocation, but leaders come and go for as long as the command waits, and relays pause for about a second each time.
In one run, a `revoke` after the command had given up was committed in 9.6 s, and all was well. These were test builds on a loaded machine.

**Cause.** Each node looks at all the mission's edges in the one turn that applies the entry. The stalls probably recur because the client repeats the command to each new leader; we did not trace that.

**Not tried.** The first entry could set the rule and leave the members undecided, and later ones hold their edges. The rule's end would then commit before its edges are held, which needs thought.

**Test.** The heavy scene `test_ending_the_rule_of_one_mission_of_700_pauses_no_relay` is expected to fail.
