# phone-141: with two custodians impaired, a new process's keyed order waits

Ended by [tickets](../standby-tickets.md).

**Found by** reading the fix for phone-85, of which it is what is left, and shown on the real programs.

**How it shows.** Failover is on, one relay of three is down, and a second has started empty. A process that starts now sends a keyed order, which is not accepted in 35 s. One with no key is.

**Cause.** The order may be a repeat whose note was on just those two relays, and nothing in reach can tell.

**Why it stays.** To let it go would deliver a repeat of a withheld order, which `test_a_standby_takes_no_repeat_for_new_while_its_note_is_out_of_reach` forbids. No code was tried.

**Test.** The scene `test_a_new_process_has_a_keyed_order_accepted_with_one_relay_down_and_one_emptied`.
