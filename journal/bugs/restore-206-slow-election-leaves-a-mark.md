# restore-206: a revocation in a slow election stops all deliveries

Ended by [giving marks owners](../marks-with-owners.md), which also has the options, the wrong guesses and the costs.

**Found by** an independent tester of backups and restores.

**How it showed.** With a zone down and one node's syncs taking 2 s, a `revoke --yes` that timed out kept deliveries closed until someone repeated it.

**Cause.** Any hearing of over 3 s counted as a wait for relays, also one that waited for the nodes' own disks.

**Fix.** If most nodes have kept running, a mark is set only while half of the relays are still unheard 3 s after the log let the leader hear any. Otherwise the command says that nothing is closed.

**Tests.** The scene marked restore-206, and `an_election_leaves_a_mark_only_if_relays_stay_unheard`.
