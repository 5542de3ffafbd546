# phone-208: tiny budgets are passed, idle, or end too soon (three parts fixed, three open)

**Found by** the simulator, and by readers of the journal.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| *Done* with a bundle queued, for a minute after an expiry had freed its quota | The survey's digest left out what an edge holds | It has the edge's bytes, if the largest bundle would be refused for quota. Elsewhere each acceptance would cost a lap | `a_survey_changes_when_an_expiry_frees_a_full_share` |
| Every fifth call idled for 2 s (seed 7310018778) | After a refused retry, mail led with no room for credit, and the call waited out its lead | It loses the lead at once, unless an answer is awaited | `mail_that_has_no_room_for_credit_keeps_no_call_waiting` |
| The allowance was passed by 93 bytes (seed 2500019140) | Requests were paid from the budget's least work, while a chunk could still come | While credit is out, others get only the room beside that chunk | `while_a_chunk_may_come_only_the_room_beside_it_is_spent` |

The last two causes are from an earlier reading of those seeds, which take another course by now. Their tests are of the scheduler alone.

**Open, with no fix tried.**

- A rotation of the key sends unasked Welcomes behind a chunk, 173 bytes past the allowance (seed 2900048449). To hold them back would delay a retirement.
- A budget that is smaller than the mail behind very many gaps is [never *done*](phone-180-small-budget-behind-a-gap.md).
- A call that has room for two of an ended edge's receipts sometimes brings one. In two runs, 250 receipts took 132 and 134 calls. It is not traced, and `test_each_call_brings_as_many_of_an_edges_last_receipts_as_fit` may fail.

**Review.** Only read, and its tests run again.
