# permit-103: a stolen key's ids let the good roster bring a leaver in

The fix below has given way to [closing all that the key touched](../issued-by.md).

**Found by** an independent tester of the operator's tools.

**How it showed.** The key gives a member's id and listed name to a leaver's phone. After `revoke --issued-by`, the organization's own roster put that phone into the mission, and it collected orders.

**Cause.** Nothing kept who had given an id, or what it had replaced.

**Fix.** A card keeps that, as for [a mission's end](permit-102-thiefs-end-outlasts-the-runbook.md). The command puts back the id and the listed name, unless a good key has changed them since.

**Test.** `test_the_ids_that_the_key_has_changed_come_back`.

**Cost.** A card for each device whose id or listed name has changed. Changes under earlier releases have left no record.
