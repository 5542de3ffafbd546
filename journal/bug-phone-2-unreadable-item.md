# One missing side file stopped the inbox for good

**Found by** a reading of the code, and shown by an independent tester.

**How it showed.** A killed application's folder was put back without its side file. Every later call for events failed. The device went on signing for new bundles, so their senders heard `delivered`, and nobody ever got them.

**Cause.** The inbox was read as a range, and one unreadable row failed the whole read. Nothing could confirm past it.

**Fix.** An item that cannot be read comes as a notice `damaged`, and is confirmed like any other. A long bundle has a short label in the store's own file, so the notice names its sender and id. Saved chunks of a download that cannot be read are fetched again. Closing takes in the other side files even if one is damaged.

**Tests.** `damage::an_unreadable_item_becomes_a_notice_and_the_rest_go_on` and `an_unreadable_part_of_a_download_is_fetched_again`.

**Cost.** A new skip reason, and one more row for a bundle of 2 KiB or more. The bundle itself is lost: it was signed for while it was whole, so relays have freed it.

**Found in review.** With failover on, the bundle was not signed for yet, and confirming its notice signed for it: the sender heard `delivered`, and the standby lost it.
There the fix is undone, and the inbox stops with an error that says to let the standby take over. Fetching it again was not built.

**Still open.** Rows have no checksum without a store key, so a flipped bit in `device.db` is given out as genuine. With a key, a damaged row other than a payload's can stop the device.
