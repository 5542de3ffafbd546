# phone-33: a full disk kept a long inbox from being confirmed

**Found by** a reading of the store's journal, and then shown on the real programs.

**How it showed.** With 10,000 bundles in the inbox, another program filled the disk. `confirm` of the last one failed with `disk_full`, though confirming is the way to make room.
If the application had confirmed them and was killed before the disk filled, every `recv` said `disk_full`.

**Cause.** Erasing rows writes their pages to the log, and the reserve has room for about a hundred. And the room that is held for a batch's merge counted a deleted range as one row.

**Fix.** A `confirm` that finds the disk full erases in steps, and gives the space back after each. A batch counts the rows that it will delete.

**Tests.** The scenes `test_a_long_inbox_is_confirmed_on_a_full_disk` and `test_a_phone_that_died_after_confirming_goes_on_with_a_full_disk`.

**Cost.** One more query for each deletion of stored rows.
