# phone-47: questions that had no answer ignored the budget

**Found by** a reading of the code, and shown on the real programs.

**How it showed.** 250 bundles were signed for as expired, and two custodians were away, so that the sender called them *unknown*. Each `sync` with 3,000 bytes then took 17,000.

**Cause.** Each link asked again about up to 256 such copies at once.

**Fix.** They take about half of what the budget has left, from a random start.

**Test.** `test_questions_that_had_no_answer_keep_to_a_budget`.

**Cost.** With small budgets, it takes more calls to ask about them all. That they get answers is [phone-56](phone-56-sync-hangs-up-on-its-questions.md).
