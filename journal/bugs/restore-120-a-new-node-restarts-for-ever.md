# restore-120: a new node restarted for ever after `authority replace`

**Found by** an independent tester of the operator's tools.

**How it showed.** All nodes had lost their data, and a node was later prepared from a folder stored before that. `replace` exited with 0. The new node then restarted four times a second, and logged no reason.

**Cause.** Its `members.toml` had a term of the lost history, higher than any in the present log. So the membership that added it looked like one from before, and it restarted. Meanwhile it had given its old list the number of the log's newest placement, so no other node's list could supersede it.

**Fix.** `prepare` copies no term. A list takes the log's number only while it names the log's nodes, so any node that misjudges its log in this way is put right by the next placement. Such a restart is logged.

**A design that was dropped.** A node with an empty log took the term of a peer that named the same nodes. It still restarted once: by the first answer, the peer's list can be that of the replacement.

**Test.** The scene `test_a_node_from_a_folder_of_a_lost_history_stays_up`. It is a race, which the scene tries eight times.

**Cost.** None measured.
