# restore-56: a restore never ended over slow links

**Found by** an independent tester of the operator's tools.

**How it showed.** Relays with over 1 MiB of cards and grants reached the leader at 32 kB/s, which serves in normal running. After a restore they sent their answers over and over, and `status` advised writing all of them off.

**Cause.** A relay waited 30 s from when it had queued its last frame, and then gave the link up, though bytes were flowing. The leader dropped the partial answer.

**Fix.** From 10 s into an answer, the leader sends an empty frame each second while bytes come, and the relay then waits on. `status` says that answers are still coming in, and advises nothing.

**What was weighed.** The relay could watch its own socket drain. But a proxy or a deep queue on the way hides megabytes from it.

**Tests.** `a_relay_with_a_slow_answer_hears_that_the_leader_listens_and_is_not_given_up`, and the scene `test_a_restore_ends_over_slow_links`.

**Cost.** An answer whose link breaks still starts from nothing.
