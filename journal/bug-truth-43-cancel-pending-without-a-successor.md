# `cancel` stays `pending` while a written-off custodian has no successor

**Found by** an independent tester, as a lead. It is open.

**How it shows.** One of three relays is killed and written off. `cancel` answers `pending` after 15 s. The other two block the bundle, and the recipient did not get it. With a successor the answer comes.

**Cause.** `Inquiry::has_heard_all` waits for every custodian in the layout, and a vacancy stays in it until it is filled.

**No fix was tried.** Two statements may do once the write-off has taken effect, as on an ended edge. That needs a proof that the lost relay can use no further clearance, and that its successor gets the block.

**Test.** `test_a_cancellation_is_answered_while_a_written_off_custodian_has_no_successor` is expected to fail.

**Not shown.** With one custodian's disk filled by another file, `cancel` answered `cancelled`. The relay's own reserve was not used up in that run.
