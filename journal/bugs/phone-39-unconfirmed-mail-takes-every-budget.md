# phone-39: with failover on, unconfirmed mail uses up every budget

**Found by** an independent tester of the fix for [phone-28](phone-28-failover-sync-never-signs.md). It takes no fault.

**How it shows.** With failover on, 100 reports of 2 KB wait, and the application calls `sync` with a budget of 50,000 bytes until it is done, before it confirms any.
The first call brings 24. The next 39 say *out of bytes*, and bring nothing new. Confirming between the calls ends it.

**Cause.** Relays stream from the last receipt, and with failover nothing is signed for before it is confirmed. A request for mail cannot say what the device has stored but not signed for.

**Fix.** A link's first `Collect` names the last position of each branch that has a held receipt. The relay leaves it and its ancestors out, and frees nothing. An edge that starts again for any reason starts from its beginning.
Naming every run was dropped on paper: a sender that uses the command starts a run for each bundle. The first fix named one position an edge, and relays ignored it on an edge with branches.

**Tests.** `test_with_failover_unconfirmed_mail_does_not_use_up_every_budget`, the same with `a_restored_senders_mail`, and `held_receipts::a_request_for_mail_names_what_is_stored_and_not_signed_for`.

**Cost.** About 10 bytes a link for each sender with unconfirmed mail, whatever the budget. A relay of an earlier release still sends it all again.
