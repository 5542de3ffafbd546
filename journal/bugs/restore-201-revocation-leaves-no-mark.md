# restore-201: `revoke --yes` leaves no mark early in a hearing, at rebuilt nodes, or with a list under a newer key

Ended by [giving marks owners](../marks-with-owners.md), which also has the options, the wrong guesses and the costs.

**Found by** an independent tester of backups and restores.

**How it showed.** The command exited with 3, `status` listed nothing, and the phone collected when the relays returned.

**Cause.** Four exemptions: a hearing's first 3 s, a log that knows no relay, a doubted key's request of over 64 KiB, and a doubted key's questions about a list.

**Fix.** `is_recovering` decides from the state, and a request is marked while it is still parked. A doubted key sends the short `Intend` in place of a long request or a question.

**Tests.** The scenes marked restore-201, and `restore::brake_model`, whose first seed failed on the old code.
