# restore-205: a void key, or one for another mission, stops all deliveries

Ended by [giving marks owners](../marks-with-owners.md), which also has the options, the wrong guesses and the costs.

**Found by** an independent tester of backups and restores.

**How it showed.** One `revoke --yes` under such a key during an outage kept everyone's deliveries closed afterwards, and `status` told others to repeat it.

**Cause.** A mark was judged by its key's role alone.

**Fix.** The verdict also drops a mark whose key had ended by the last checkpoint or commit, or that names nothing within its key's missions. A key for some missions can give up its own.

**Tests.** The scenes marked restore-205, `restore::brake_owners` and `restore::brake_model`.
