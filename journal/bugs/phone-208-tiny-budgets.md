# phone-208: tiny budgets are passed, idle, or end too soon (three parts fixed, three open)

**Found by** the simulator, and by readers of the journal.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| *Done* with a bundle queued, for a minute after an expiry had freed its quota | The survey's digest left out what an edge holds | It has the edge's bytes, if the largest bundle would be refused for quota. Elsewhere each acceptance would cost a lap | `a_survey_changes_when_an_expiry_frees_a_full_share` |
| Every fifth call idled for 2 s (seed 7310018778) | After a refused retry, mail led with no room for credit, and the call waited out its lead | It loses the lead at once, unless an answer is awaited | `mail_that_has_no_room_for_credit_keeps_no_call_waiting` |
| The allowance was passed by 93 bytes (seed 2500019140) | Requests were paid from the budget's least work, while a chunk could still come | While credit is out, others get only the room beside that chunk | `while_a_chunk_may_come_only_the_room_beside_it_is_spent` |

The last two causes are from an earlier reading of those seeds, which take another course by now. Their tests are of the scheduler alone.

**Open.** Each has a test that is expected to fail.

| what happens | what was tried | test |
| --- | --- | --- |
| A rotation of the key sends unasked Welcomes behind a chunk, 173 bytes past the allowance (seed 2900048449) | With 1,200 bytes kept free for them, no chunk may follow a usual greeting, and 12 tests of budgets fail. No such room bounds their number either. To hold them back would delay a retirement, and the grants that a new key has signed | `news_behind_a_chunk_keeps_to_the_allowance` |
| A budget that is smaller than the mail behind very many gaps is [never *done*](phone-180-small-budget-behind-a-gap.md). One of 1 byte is done behind 8, and not behind 12 | A greeting that names up to 256 gaps, 64 of an edge, was done behind 20 and not behind 40. A verdict needs all gaps named on one link, so that only moves the limit, and makes greetings [longer](phone-181-chunk-after-a-long-greeting.md) | `it_is_done_behind_very_many_gaps` |
| The same behind over 8 envelopes that are not authentic | [phone-783](phone-783-budget-never-passes-a-forged-envelope.md) mends fewer | `it_gets_past_very_many_envelopes_that_are_not_authentic` |

Receipts can do what those Welcomes do. In seed 400071293 at `19a01462c`, a phone on a budget of 22 bytes had its question answered, and began a file's chunk. Five receipts that it had not asked for on that link were on their way to it, and the call passed the allowance by 44 bytes.

A call that had room for two of an ended edge's receipts sometimes brought one, which is [phone-784](phone-784-call-leaves-room-for-a-receipt.md).

**Review.** The first three fixes were only read, and their tests run again.
