# A report called read bundles expired

**Found by** an independent reader of the journal's limits, who then showed it on the real programs. Both checkers had an excuse for it.

**How it showed.** A thief read from a copy of the phone's folder that signs nothing, and let the other copy take the notice later. The vouched report counted the
bundle as *expired*, which the runbook treats as unread. It took one relay's restart within 5 s, or no fault at all with 1,200 bundles.

**Cause.** The report believed the receipt's skip unless the list of handovers still named the bundle. That list has 1,000 entries, and a relay's other memory
of a handover was dropped as soon as any receipt covered it.

**Fix.** The burden of proof is turned round. Each boot keeps the sequence numbers that it has handed over on each edge, as ranges, and no receipt takes one away
(`evidence/numbers.rs`). A skip counts as *expired* only if no custodian has its number and every clearance is of a boot that testified (`report/skips.rs`). Otherwise it is
*maybe collected* or *unknown*. An order that a leaving stopped now counts as *never handed*, and not as *expired*.

Reading the counting code showed a second way in. Overlapping skips were each counted in full, so a receipt that named one number ten times passed ten bundles off as expired.

**Tests.** `a_skip_counts_only_where_every_cleared_boot_denies_the_handover` in the authority, and `no_receipt_makes_a_relay_forget_which_numbers_it_handed_over` in the relay.

**Dropped on paper.** Keeping a position only if the receipt that covers it skips it: a thief can sign *delivered* first and *expired* later. Limiting a restart's doubt to the bundles
that were queued before it: relays drop a bundle's times with the bundle, and one header stands for many.

**Cost.** About 40 bytes of a relay's memory for each edge that it has served. Once a relay at which a phone collected has restarted, all the expired bundles whose notices that phone
took are *unknown*, however late they came. So are those in reports that 0.3.0's relays testified to.
