# truth-206: five ways in which a standby's repeat went wrong

**Found by** an independent reader of the journal and the code.

**A repeat ended as *unknown*, unsent,** behind a bundle that its standby had queued without the time. That bundle signs its earliest date, so no recipient could mark the repeat `late`.
The sender now says so itself, in the milliseconds of two bounds, since released relays refuse a new flag. Phones that heed it read version 6. For an older one the repeat is still held back: [truth-550](truth-550-repeat-for-an-old-phone.md).
To sign an earlier time would work for those too, but another copy's question could then miss a clearance.
Test: `a_valid_repeat_comes_though_its_standby_has_queued_a_bundle_without_the_time`.

**A repeat claimed a close time** once its standby had made a ticket, since a store knew only the time of its last one. It now keeps the id of each that it has made and not sent, which costs a row for each.
Test: `a_repeat_claims_no_close_time_though_its_standby_has_made_a_ticket_since`.

**A repeat was *accepted* and dropped, or came to a restored recipient,** if the primary had cancelled the order, submitted its header alone, and died before any custodian had its request. The header became a notice of a cancellation that nothing enforced.
A `Submit` now says that a header stands for a cancellation, and the custodians that keep it fence the bundle, with no lease and no inquiry. A submission of a fenced bundle is told so. That sender calls it *unknown*, asks in its own turn, and hears *cancelled* where the custodians vouch.
Tests: `a_cancelled_bundles_header_fences_it_though_the_request_never_comes`, and `a_repeat_of_an_order_that_its_primary_has_cancelled_is_not_called_accepted`.

| not built | why |
| --- | --- |
| Submit the header only after the fence is answered | No cancellation is answered in an outage, or while a custodian is down, so all later mail on the edge would wait |
| Fence every valid bundle whose header comes alone | A backup that has lost a body sends one too, and would destroy its original's accepted copy |
| Have each repeat seek a mark first | Every takeover would wait for two whole custodians, which was phone-141 |

**A standby that was copied before it had collected was called a clone,** since both copies gave their takeover one number. A takeover now also gives a random name, and the serial of its store's last receipt before and after the reminders. The name goes with each `Collect` for a day.
A repeated number is an alarm only if one teller had all that the other took over, so that it is the old primary, or if the first has asked for mail since the second began. The name is what still shows a server of one-shot commands, which tells of no second lapse within a day.
Tests: `test_a_standby_that_is_copied_early_is_no_clone`, and `two_copies_of_an_idle_standby_may_follow_each_other_and_nothing_else_may_repeat_a_number`.

**Cost.** Nine bytes in a standby's `Collect`. A thief who uses an untouched copy of the standby is found when the true one next asks for mail, and not at his own first turn.

**Review.** The first two fixes were only read. A second reviewer played the last two on real programs, with one-shot commands. Clones of the primary and of an idle standby were found, and two chains of three standbys raised no alarm. A clone that is made after a takeover was not found, as before the fix. A cancelled ticket's repeat never came, with none, one or all of the relays updated from 0.5.0, though with none it is still called *accepted*. The fence at the edge's limit was only read.
