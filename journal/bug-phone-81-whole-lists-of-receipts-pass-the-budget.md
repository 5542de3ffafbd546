# phone-81: three requests still bring all of an edge's receipts, whatever the budget

**Found by** reading, as what was left of [phone-64](bug-phone-64-receipts-ignore-the-budget.md), and then shown on the real programs.

**How it shows.** An edge has 250 receipts, and `sync` has a budget of 2,000 bytes. One call then moves:

| when | bytes |
| --- | --- |
| The edge has been revoked | 101,000 |
| A backup submits the first bundle again | 34,000 |
| A backup holds that bundle, and it has expired | 34,000 |

A suspended edge kept to the budget. An edge that is held after a leaving was not tried.

**Cause.** A word to the sender rests on each of those lists being whole, so the device sets them no limit.

**Open.** No fix was tried. The device would have to store how far it has read, and give its word only at the end.

**Test.** `test_all_of_an_edges_receipts_keep_to_a_budget`, expected to fail.
