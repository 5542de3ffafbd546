# custody-221: numbers that were far apart cost relays their leases

**Found by** an independent tester of the core, with a client of its own.

**How it showed.** A faulty sender left 8,000 tiny bundles whose numbers were two million apart. When the honest recipient collected, each custodian in turn was killed by its timer, and another sender's urgent order took up to 29 s.

**Cause.** A relay remembers which numbers it has handed over. Past 1,024 ranges it keeps the gaps as bits, and one gap could fill 31,250 words. The sender chose the gaps, and hundreds of handovers share a turn. The test of floods had gaps, but only narrow ones.

**Fix.** A gap that would fill a word is kept as its two ends, and is split if a number in it comes later. A handover now touches at most a few words. Ending the turn sooner would have saved the lease, but still have made the recipient pay for the sender's numbers. Forgetting wide gaps would have made reports less exact.

**Tests.** `test_sparse_numbers_cost_relays_their_leases`, which the tester saw fail, and `numbers_that_are_far_apart_take_a_few_steps_each_and_stay_exact`.

**Cost.** 24 bytes for each edge on which a boot has handed something over.

**Review.** Only read, with no find.

**What is left is custody-229.** The scene passed, but its bound of 5 s hid that other senders' orders still take 1.6 to 3.7 s, against 0.1 s in the control. On a busy machine they took up to 9.6 s. A profile shows no hot spot in the relay, so we suspect the recipient's rests, and have not traced it. The scene is now two, and the bound is in the one that is expected to fail. A second reader called that weaker, rightly: CI no longer holds the 5 s, only that every order comes.

That is [mended](custody-229-dropped-parcels-were-checked.md), and CI holds the 5 s again.
