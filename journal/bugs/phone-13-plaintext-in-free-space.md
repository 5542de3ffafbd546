# Confirmed plaintext stayed in `device.db`

**Found by** an independent tester of the clients.

**How it showed.** Of 10,000 short bundles, all confirmed, 1 to 4 could still be read in the file.

**Cause.** When SQLite rebalances a page, it leaves copies of rows between the page's pointers and its content. `secure_delete` zeroes only the row itself.

**Fix.** The file layer zeroes that gap in every table leaf on its way into the database. The cache is dropped when the log is emptied, or cached pages would write the copies into the next log.

**Tests.** `damage::rebalancing_leaves_no_copy_of_a_deleted_row`.

**Cost.** Pages are read again after each erasing, at most once a second. What an earlier release left in a page goes only when that page is next written.
