# truth-206: five ways in which a standby's repeat went wrong (three are open)

**Found by** an independent reader of the journal and the code.

## Fixed

**A repeat ended as *unknown*, unsent,** behind a bundle that its standby had queued without the time. That bundle signs its earliest date, so no recipient could mark the repeat `late`.
The sender now says so itself, in the milliseconds of two bounds, since released relays refuse a new flag. Phones that heed it read version 6. For an older one the repeat is still held back.
To sign an earlier time would work for those too, but another copy's question could then miss a clearance.
Test: `a_valid_repeat_comes_though_its_standby_has_queued_a_bundle_without_the_time`.

**A repeat claimed a close time** once its standby had made a ticket, since a store knew only the time of its last one. It now keeps the id of each that it has made and not sent, which costs a row for each.
Test: `a_repeat_claims_no_close_time_though_its_standby_has_made_a_ticket_since`.

## Open

No code was tried for these.

**A repeat is *accepted* and dropped, or comes to a restored recipient,** if the primary cancelled the order, submitted its header alone, and died before any custodian had fenced it. Nobody has been answered *cancelled* then.
To submit the header only after the fence would end the second case. But at an edge's limit it is the header that makes room for the fence. The first case needs an answer to a submission that tells of a fence.

**A standby that is copied before it has collected is called a clone.** Its store equals that of a second copy of the old standby, which is what the alarm is for. Each says that it is the first to take over.
To allow one such repeat would hide a thief's copy from a server of one-shot commands, which tells of no second lapse within a day.
`test_a_standby_that_is_copied_early_is_no_clone` is expected to fail. The two cases of a cancelled order have no such test.

**Review.** The two fixes were only read.
