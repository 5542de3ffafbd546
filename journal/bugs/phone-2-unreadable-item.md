# One missing side file stopped the inbox for good

**Found by** a reading of the code, and shown by an independent tester.

**How it showed.** A killed application's folder was put back without its side file. Every later call for events failed. The device went on signing for new bundles, so their senders heard `delivered`, and nobody ever got them.

**Cause.** The inbox was read as a range, and one unreadable row failed the whole read. Nothing could confirm past it.

**Fix.** An item that cannot be read comes as a notice `damaged`, and is confirmed like any other. A long bundle has a short label in the store's own file, so the notice names its sender and id. Saved chunks of a download that cannot be read are fetched again. Closing takes in the other side files even if one is damaged.

**Tests.** `damage::an_unreadable_item_becomes_a_notice_and_the_rest_go_on` and `an_unreadable_part_of_a_download_is_fetched_again`.

**Cost.** A new skip reason, and one more row for a bundle of 2 KiB or more. The bundle itself is lost: it was signed for while it was whole, so relays have freed it.

**Found in review.** With failover on, the bundle was not signed for yet, and confirming its notice signed for it: the sender heard `delivered`, and the standby lost it.
The inbox now waits at such an item, and a new link brings the bundle again as a duplicate (`inbox/lost.rs`). If relays no longer give it out, it becomes a notice,
and the receipt calls its position *unknown*.

**A flipped bit** in `device.db` was given out as genuine without a store key. Each row now has a guard (`store/guard.rs`): a CRC-64 of key and value, twice, and the value's parity in stripes of 512 bytes or more.
A checksum alone would have turned every flipped bit in a counter or an edge into a dead device. Dropping such records was given up on paper: without its record, a cancellation is forgotten and a duplicate is new.

A flipped bit in a *key* hides a record, which no guard of a row can show. So opening compares the table's keys with the index's, and rebuilds the table if they differ (`store/survey.rs`).

**Tests.** In `damage::`: `a_flipped_bit_in_any_key_value_or_guard_costs_nothing`, `an_item_that_is_beyond_mending_becomes_a_notice`, `the_rows_of_an_earlier_release_get_guards`
and `with_failover_a_lost_bundle_is_fetched_again…`. The scenes marked phone-2, and `crates/ffi/tests/BadDays.kt`.

**Cost.** A row of up to 512 bytes takes twice the room, and a long one a sixteenth more. Opening reads every key twice. The first start after an upgrade writes every row once, as far as the disk has room.

**A lost page** took a record together with its spare, which was in the same row, and SQLite could not even delete what was in that page. `recv` then stopped for good.
A rule for each kind of lost record was dropped on paper, for the reason above. Each record but a long payload now has its spare in another table (`store/spares.rs`), and needs no parity.
When opening or any statement meets a bad page, the store is written anew from rows, index and spares (`store/salvage.rs`). SQLite's backup replaces every page in one transaction, so other processes stay open.
A record that has no whole copy stays as one that reads as damaged. If no list of the records is whole, nothing is written.

**Tests.** `a_lost_page_costs_at_most_the_long_payload_in_it` zeroes each page in turn. Also `a_page_that_is_lost_while_the_store_is_open_is_mended_too`, `a_damaged_store_with_another_key_is_not_touched`,
and the scene `test_a_lost_page_of_the_store_stops_nothing_else`.

**Cost.** Each write is two statements, and each batch is written twice. Opening reads every key three times. Mending needs twice the store's size free.

**What is left.** [The first page](phone-59-lost-first-page.md), or two pages that hold a record and its spare. A key that changes while the store is open hides its record until the next start.
