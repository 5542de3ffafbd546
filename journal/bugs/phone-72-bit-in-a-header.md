# phone-72: one flipped bit in a row's header beat its spare

**Found by** a reviewer of the fix for [phone-2](phone-2-unreadable-item.md), with random damage.

**How it showed.** If a row's id became its neighbour's, mending dropped the neighbour, which could be the device's keys. If its side file changed from none to 0, an order became a notice, or every call failed.

**Cause.** For each id, mending kept the first whole copy under any key. And no guard covers the side file's number.

**Fix.** Mending keeps every whole copy, and a key that two lists agree on never vanishes. A row with a changed id is looked for by its key.
The guard alone says whether a value is a place in a side file: only such a value has a parity though it is short.

**Tests.** `test_a_flipped_bit_in_a_header_costs_no_short_record`, and `a_flipped_bit_in_a_rows_header_costs_at_most_its_own_long_payload`, which flips every bit of the headers of rows and spares.

**Cost.** Mending reads the table once more for each record that has no whole copy under its id.
