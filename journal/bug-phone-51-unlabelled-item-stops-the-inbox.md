# phone-51: with failover on, a damaged item without a label stops the inbox (open)

**Found** while fixing [phone-49](bug-phone-49-old-store-signs-for-a-lost-report.md), of which it is the rest.

**How it shows.** The disk loses an unconfirmed bundle that 0.3.0 stored, or an item together with its label. Reading fails with `damaged`. Relays keep the bundle, and the standby gets it.

**No fix was built.** Nothing says which bundle the item was. Giving out every duplicate that the inbox lacks was dropped on paper, as it would repeat bundles that are confirmed but not signed for.

**Test.** The scene `test_a_lost_report_that_an_earlier_release_stored_is_fetched_again` is expected to fail.
