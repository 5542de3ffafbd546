# truth-57: a sender that was rolled back with its memory heard *delivered* of a bundle that never left it

**Found by** the simulator, in seed 60042534.

**How it showed.** The rolled-back process put a new bundle at a position that its original had used. The bundle expired unsent, and a receipt then made it *delivered*.

**Cause.** A receipt settles an unaccepted position whose custodians were asked about it. This receipt was for the original's next run, and so covered the whole run before it. Only a receipt of the same run names its bundles.

**Fix.** Such a receipt now settles only positions that are proven to have no rival.

**Test.** `a_receipt_of_the_other_copys_next_run_is_no_delivery_of_what_has_never_left`.

**Cost.** A backup's bundle that its original had delivered from such a position can end as *unknown*, if it expires before it is submitted again.
