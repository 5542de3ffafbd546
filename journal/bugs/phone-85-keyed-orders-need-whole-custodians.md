# phone-85: a keyed order under failover waits for two custodians that are whole

**Found by** an independent reviewer of the fixes to the outbox.

**How it showed.** One relay of three was down, and a second started empty. A new keyed order was not accepted in 35 s, where one with no key took 0.3 s. Nothing is collected in that state either (custody-7).
If the second relay only crashed or rebooted, the keyed order took 10.6 or 12.7 s, against 0.6 and 0.4 s. One relay that was killed or frozen cost at most 1.2 s. With no fault, 200 awaited sends took 10.1 s with keys and 0.5 s without. Each figure is from one run. It came with commit 0b9454e4.

**Cause.** By reading: in `take_give_ups` (`evidence/give_ups.rs`), a vote on a first attempt needs `whole`, or the third custodian given up. With more than three relays that would also hold up orders for recipients whose own custodians are well, which was not run.

The slow pace had another cause: relays took 20 polls a second from a device, and dropped the rest.

**Fix.** One copy runs at a time, and a repeat has the first attempt's deadline. So a process asks, when it connects, for the last deadline of all attempts so far.
A bundle that outlasts it is no repeat, and any two custodians can keep its note. An answered poll now costs the device 2 ms of its pace, and only an unanswered one 50.

**What failed.** Raising the pace for all polls let one device hold 50 MB of a relay whose disk was stuck, which the flood tests refused.

**Tests.** The scene `test_a_keyed_order_is_accepted_with_one_relay_down_and_one_emptied`, and `attempts_that_are_awaited_one_by_one_are_all_answered`.
`test_a_standby_takes_no_repeat_for_new_while_its_note_is_out_of_reach` guards the other side, and passed before too.

**What still waits** is [phone-141](phone-141-new-process-waits-for-whole-custodians.md). An order from a process that started during the faults, such as each `postern send`, or one that expires no later than an earlier process's.
It may be a repeat whose note was on just those two relays, and nothing in reach can tell. With a restarted relay it waits about 12 s, and with an emptied one for the third.

**Cost.** With failover on, one small poll for each connection that has no budget.
