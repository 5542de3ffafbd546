# restore-643: saving the list of nodes in a restore makes an old card pass for a new one

**Found by** an independent reviewer of the fix of restore-542. Rank 2.

**How it showed.** The root key vouches for the nodes under signing key 2, and one of them is then replaced. An older backup is restored, and an operator runs `authority list --save` before the relays are heard. Their file's number fell from 2 to 1. The replaced node holds the card with number 2, so commands would believe it if rolled-back nodes followed it. The scene shows the number, and runs no seized node.

**Cause.** The number came from `status`, which does not wait for the hearing.

**Fix.** The command waits for the hearing, notes no number while the log is restored and closed, and never lowers one.

**Cost.** A file that is saved in a restore believes no replaced node until it is saved again.

**Test.** The scene marked restore-643, which failed before.
