# phone-124: with failover on, a phone that had collected was not woken for five minutes

**Found by** an independent tester of the clients.

**How it showed.** A phone was woken, collected and confirmed. More mail came 8 s later, and no call followed in 40 s.

**Cause.** Only a receipt counted as collecting. With failover on, the receipt follows the confirmation, and so waits for the next connection.

**Fix.** *Caught up* also ends the quiet time, at the relay that says it. Unlike a receipt it does not call for a wake by itself, or the unsigned mail would wake the phone again and again.

**What failed.** The first version did nothing if the phone had caught up before the push bridge answered, and our scene had a pause that hid it. A reviewer found that. The pause is gone, and the scene also has a slow bridge.

**Test.** The scene `test_a_phone_with_failover_that_has_collected_is_woken_for_new_mail_only`, seen to fail without the fix.

**Cost.** None that we know of. If that relay then dies, [the others end their quiet too](../waking.md#a-receipt-that-dies-with-its-relay).
