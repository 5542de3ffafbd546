# truth-115: `status` said that phones get mail from a relay whose disk hangs

**Found by** reading, and then shown on the real programs.

**How it showed.** Two custodians are down, and the third's disk hangs in a read or in a sync. The phone gets nothing. `status` named `disk_stuck`, but said that delivery was only delayed, and that "phones get what a running relay holds".

**Cause.** The verdict counted any relay with a fresh lease as one that releases. But a relay that cannot read turns phones away, and one that cannot write saves no clearance.

**Fix.** A relay reports that it has withdrawn, and then counts as releasing nothing. One that only cannot write counts while another custodian stores.

**Tests.** `test_status_counts_on_no_hung_disk_for_delivery` holds `status` against what a phone then gets. `nothing_is_delivered_where_the_last_custodians_disk_hangs` is the scripted test.

**Cost.** One field in the relay's report. A phone that still has a clearance can collect for up to a minute from a relay that cannot write, while `status` says that nothing is delivered.
