# phone-56: sync hung up before its repeated questions were answered

**Found by** writing the missing test for [phone-47](phone-47-old-questions-ignore-the-budget.md).

**How it showed.** Expired bundles were *unknown*, as the custodians could not answer. On a link with some delay, every later `sync` paid for the questions again and never got an answer.

**Cause.** A repeated question was not among the things that a short connection waits for.

**Fix.** It waits for those answers, for a second and two handshakes at the most.

**Test.** `test_questions_that_had_no_answer_get_one_from_a_later_sync`.

Its set-up once failed by chance. With the authority frozen, relays are stale after about 6.5 s and the device then asks nothing, in earlier code too. Ten questions under a budget took 4 to 7 s to go unanswered. So the set-up now asks those ten without a budget, and a further case asks two with one. The check is as it was. A second reader notes what is no longer covered: as many as ten questions that go unanswered under a budget.

**Cost.** While custodians cannot answer, each `sync` with such questions takes that second.
