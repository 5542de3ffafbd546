# permit-74: `--issued-by` takes a huge mission's rule back in one entry

Ended by [closing all that the key touched, in parts](../issued-by.md).

**Found by** reading, and then shown on the real programs.

**How it shows.** One run each, on a loaded machine, for a mission whose rule the key had set to `--talk all`:

| members | command | as it is | after `mission set --talk none` |
| --- | --- | --- | --- |
| 700 | `revoke` | Exit 0, no pause | Exit 0, no pause |
| 1,000 | `revoke` | Exit 3 after 70 s, and relays paused | Exit 0, and each relay paused once |
| 1,000 | `suspend` | Exit 3 after 70 s, and relays paused | The same |

**Cause.** The command logs all that it undoes as one revocation, so that one commit and one report cover it. That names each of the rule's edges too.

**What was tried.** Only the last column, which is by hand what logging the rule in parts first would do. It is not enough. The edges would have to go in parts as well, each with a number and a report, which was not tried.

**Test.** `a_huge_missions_rule_is_taken_back_in_parts` and `test_taking_back_the_rule_of_a_mission_of_1000_pauses_no_relay`, both expected to fail.
