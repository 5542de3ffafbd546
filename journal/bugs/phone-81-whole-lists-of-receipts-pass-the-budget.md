# phone-81: three requests brought all of an edge's receipts, whatever the budget

**Found by** reading, as what was left of [phone-64](phone-64-receipts-ignore-the-budget.md), and then shown on the real programs.

**How it showed.** An edge had 250 receipts, and `sync` had a budget of 2,000 bytes. One call then moved:

| when | bytes |
| --- | --- |
| The edge had been revoked | 101,000 |
| A backup submitted the first bundle again | 34,000 |
| A backup held that bundle, and it had expired | 34,000 |

**Cause.** The request at an edge's end had no limit, and went to three custodians. A repeated submission brought every receipt from its position on.

**Fix.** Under a budget, an ended or held edge is read in parts, from the lowest cut of its custodians. The store keeps how far, and that it is complete, since each start finds the edge again.
The sender's word comes only at the end. A repeated submission brings just the receipts that can cover its position, which include the one that contests its run.

**Tests.** `test_all_of_an_edges_receipts_keep_to_a_budget` and the scenes after it.

**Cost.** One small record for each ended or held edge that a budget has read. Budgets ask all its custodians once, and after that only the nearest.

**Two more of the kind,** found while testing the fix. A question about a bundle that may have two numbers brought all later receipts. It now says when it needs none, as the custodians find the bundle by its id.
And by reading, a relay joined a question's range of receipts with that of a lap, and sent all between. It now keeps them apart. [phone-105](phone-105-keyed-question-passes-the-budget.md) is the rest.
