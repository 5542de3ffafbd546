# phone-39: with failover on, unconfirmed mail uses up every budget

**Found by** an independent tester of the fix for [phone-28](bug-phone-28-failover-sync-never-signs.md). It takes no fault.

**How it shows.** With failover on, 100 reports of 2 KB wait, and the application calls `sync` with a budget of 50,000 bytes until it is done, before it confirms any.
The first call brings 24. The next 39 say *out of bytes*, and bring nothing new. Confirming between the calls ends it.

**Cause.** Relays stream from the last receipt, and with failover nothing is signed for before it is confirmed. A request for mail cannot say what the device has stored but not signed for.

**Fix.** A link's first `Collect` names the last position of each edge that has a held receipt. The relay starts after it, and frees nothing. An edge that starts again for any reason starts from its beginning.
Naming every run was dropped on paper: a sender that uses the command starts a run for each bundle.

**Tests.** `test_with_failover_unconfirmed_mail_does_not_use_up_every_budget`, and `held_receipts::a_request_for_mail_names_what_is_stored_and_not_signed_for`.

**Cost.** About 10 bytes a link for each sender with unconfirmed mail, whatever the budget. An edge with branches, and a relay of an earlier release, still send it all again, which can use up every budget.
The scene `test_with_failover_a_restored_senders_mail_does_not_use_up_every_budget` is expected to fail.
