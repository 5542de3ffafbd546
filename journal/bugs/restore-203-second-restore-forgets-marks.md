# restore-203: a second restore forgets a held-up revocation

Ended by [giving marks owners](../marks-with-owners.md), which also has the options, the wrong guesses and the costs.

**Found by** an independent tester of backups and restores.

**How it showed.** The nodes kept their disks, were restored again, and opened deliveries without the revocation.

**Cause.** `restore` set the log aside unread.

**Fix.** It reads the marks out of the data that it replaces, into `data/held-up`. The node whose backup begins the new history gathers all three nodes' from their probes.

**Tests.** The scenes marked restore-203, of which one wipes all nodes but one.
