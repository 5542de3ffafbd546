# phone-85: a keyed order under failover waits for two custodians that are whole

**Open.** No fix has been tried.

**Found by** an independent reviewer of the fixes to the outbox.

**How it showed.** One relay of three was down, and a second started empty. A new keyed order was not accepted in 35 s, where one with no key took 0.3 s. Nothing is collected in that state either (custody-7).
If the second relay only crashed or rebooted, the keyed order took 10.6 or 12.7 s, against 0.6 and 0.4 s. One relay that was killed or frozen cost at most 1.2 s. With no fault, 200 awaited sends took 10.1 s with keys and 0.5 s without. Each figure is from one run. It came with commit 0b9454e4.

**Cause.** By reading: in `take_give_ups` (`evidence/give_ups.rs`), a vote on a first attempt needs `whole`, or the third custodian given up. With more than three relays that would also hold up orders for recipients whose own custodians are well, which was not run.

**Suggested fix.** The reviewer proposed only that the manual give the wait and the pace. That would warn of the bug, and not end it.

**Test.** The scene `test_a_keyed_order_is_accepted_with_one_relay_down_and_one_emptied`, which is expected to fail.
