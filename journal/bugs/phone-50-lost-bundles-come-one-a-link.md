# phone-50: lost bundles were fetched again one a link

**Found by** a reviewer of the fix for [phone-2](phone-2-unreadable-item.md), which caused it.

**How it showed.** With failover on, a lost side file of 100 reports (7 MB) took about 100 syncs and 1 GB to come back.

**Cause.** The device noted only the item that was next to be shown, and threw the other duplicates away.

**Fix.** The first loss makes it try every later item, and note all that cannot be read.

**Test.** `test_one_link_fetches_all_lost_reports`.

**Cost.** A loss reads the rest of the inbox once.
