# An earlier release's backup revived an invite and a role, and moved a commit's time

**Found by** an independent tester of the operator's tools; the moved time, by reading the journal.

**How it showed.** Under 0.1.0, after a backup, an invite was replaced and an admin was made a viewer. After the upgrade that backup was restored. The void invite enrolled a phone, and the
viewer took a backup. A revocation that 0.2.0 had committed showed the restore's time as `committed_at`.

**Cause.** Of two cards, the higher revision wins. Release 0.1.0 counted none, so the true upgrade and the backup's gave different facts the same revision. And commits had cards only from 0.3.0 on.

**Fix.** At the same revision, a relay's card wins if it has a later invite, or says something else of an operator or a relay. The leader logs it under the next revision, so old logs replay as they did.
Each reign begins by giving a card to any commit that has none.

**Tests.** `a_backup_of_0_1_0_revives_no_invite_and_no_role` and `a_commit_by_0_2_0_keeps_its_time`, with the released programs.

**Cost.** One card on every relay for each revocation that was committed before 0.3.0.
