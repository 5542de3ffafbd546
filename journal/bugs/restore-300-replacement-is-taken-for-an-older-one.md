# restore-300: after a restore, a replacement is taken for the repeat of an older one

**Found by** an independent tester of the core, from a refusal in the record of a cluster under load. Rank 2.

**How it showed.** A name had got a new phone since the backup. During the restore, `device replace` of that name was held up. Each repeat then exited with 3, revoked nothing, and said to repeat what is held up. Nobody got mail, and no answer named `--again`. After `resume-deliveries`, the stolen phone collected. With every relay up, a replacement just after the restore stopped all deliveries too.

**Cause.** An adopted revocation has no `committed_at` until this log commits it, so `slow_replacement` takes it for unfinished, however old it is. The command then waits for that commit, which its own mark prevents. Once it is committed anew, it counts as slow and recent, so for a day the command exits with 1 and asks for `--again`.

**Fix.** `slow_replacement` goes by a revocation's first commit, which a card keeps across a restore. The command does not wait for a commit that a held-up request prevents.

**Tests.** The scenes marked restore-300.

**Review.** A reviewer read the fix, and tried nothing new.
