# custody-46: ending the rules of many missions stalled the authority

**Found by** trying a limit that [missions.md](../missions.md#figures) had only noted.

**How it showed.** With 40,000 devices in 3,000 missions, `mission set … --talk none` for all of them exited with 3 after 70 s, in 2 runs of 2 on a loaded machine. Leaders came and went, and every relay paused twice.
With 20,000 missions of two devices it took 6.7 s and paused nothing.

**Cause.** All the rules went in one entry, and each node looks at all their edges in the turn that applies it.

**Fix.** The rules go in parts of about 16,000 edges, as a roster does. Those that narrow go last, so an edge that passes from one mission to another never closes. The same command then took 37.6 s and paused nothing, in one run.

**Tests.** `missions::rules_of_many_missions_go_in_parts…`, and the heavy scene `test_ending_the_rules_of_3000_missions_pauses_no_relay`.

**Cost.** So large a command has several numbers, and one that is interrupted leaves some rules unset until it is repeated. One mission was never split: see [custody-47](custody-47-one-huge-rule.md).
