# A report left out what was read from a restored sender

**Found by** an independent reader of the promises, where it stood as a limit, who then showed it on the real programs.

**How it showed.** A restored sender used some numbers twice. Three hours after the bundles had expired, a vouched report counted each number once, so bundles that the thief had read were missing.

**Cause.** Relays drop receipts an hour or two after their expiry, and a report then lets the highest receipt speak for each number that has none.

**Fix.** A receipt stays if its run shares a number with another run's receipt, or with a bundle that still waits.

**Test.** `receipts_stay_for_the_report_where_a_restored_sender_has_used_a_number_twice`.

**Left open.** Receipts that had gone before the restore ([truth-81](truth-81-report-misses-numbers-used-again.md)), and edges with more than 2,048 such runs, where none is kept so that two devices cannot fill a relay. A count of the dropped
receipts would close both, but custodians would have to agree on it. Both are by reading: in a scene for the first, the relays' records of handovers still made up the total.

**Cost.** Those receipts stay until the edge ends. The hourly sifting reads each receipt twice.
