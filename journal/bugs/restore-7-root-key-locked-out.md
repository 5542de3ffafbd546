# After a restore, the root key could be locked out

**Found by** an independent tester of the operator's tools.

**How it showed.** Two zones' relays were lost, and the only admin was newer than the backup. `write-off --root-key` exited with 3, and `status` said that no leader answers.

**Cause.** `write-off` used the root key to sign its order, but connected with the operator's key, which only the lost relays could vouch for. The client took the leader's answer about that key for silence.

**Fix.** With `--root-key`, `write-off` and `rotate-key` connect as the root key. A leader's doubt about a key reaches the operator, with the command that shows what the authority waits for.

**Test.** `the_root_key_ends_a_restore_that_has_lost_the_operators_key`.

**Cost.** The audit names the root key for these two commands, and not the operator who held it.
