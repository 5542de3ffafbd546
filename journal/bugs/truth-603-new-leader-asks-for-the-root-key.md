# truth-603: a new leader asked for the root key for a write-off

**Found by** an independent tester of the operator's tools.

**How it showed.** Just after a change of leader, `relay write-off` exited with 1 and said that most relays were dead or unheard.

**Cause.** It took a relay that it had yet to hear for a dead one. For the same reason it could have written off one that ran.

**Fix.** A leader judges a write-off only once it has led for the 4 s within which a running relay is heard.

**Test.** `a_new_leader_hears_the_relays_before_it_judges_a_write_off`.

**Review.** On real processes, just after the leader was killed, a running relay was refused as running. A dead one was not tried.
