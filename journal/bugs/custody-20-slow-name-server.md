# With one name server down, no relay got a lease again

**Found by** an independent tester of the core.

**How it showed.** The first of two name servers stopped, so every look-up took 2 s. After the leader's next restart no relay reached the authority, until that server was back.

**Cause.** A relay gives a dial to the authority 1.2 s, the look-up included, and then tries the next node. An answer that came when no link waited for it was thrown away.

**Fix.** The resolver keeps an answer that was slow. The next dial to that name uses it at once, while the name is looked up again. A quick answer or a failure ends that. It holds for every link: peers, Raft and phones too.

**Tests.** `a_slow_answer_serves_the_next_dial…` in `net`, and the scene `test_relays_reach_the_authority_while_each_look_up_takes_2_s`.

**Cost.** While look-ups are slow, a name that has moved costs one dial to its old address.
