# phone-39: with failover on, unconfirmed mail uses up every budget (open)

**Found by** an independent tester of the fix for [phone-28](bug-phone-28-failover-sync-never-signs.md). It takes no fault.

**How it shows.** With failover on, 100 reports of 2 KB wait, and the application calls `sync` with a budget of 50,000 bytes until it is done, before it confirms any.
The first call brings 24. The next 39 say *out of bytes*, and bring nothing new. Confirming between the calls ends it.

**Cause.** Relays stream from the last receipt, and with failover nothing is signed for before it is confirmed. A request for mail cannot say what the device has stored but not signed for.

**Not fixed, and nothing has been tried yet.** The request could name the highest stored position of each run that has a held receipt, and the relay could start after it, for that link alone, and free nothing.
That list grows with the senders, so it needs a share of the budget too.

**Test.** `test_with_failover_unconfirmed_mail_does_not_use_up_every_budget` is expected to fail.
