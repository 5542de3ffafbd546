# restore-54: during a restore, one revoked name voided a revocation

The mechanism below is gone, and its tests are rewritten: see [keeping no request](../held-up-restrictions.md).

**Found by** an independent tester of the operator's tools.

**How it showed.** A restored authority waited for one relay of three. `revoke --yes` named a live phone and one that was revoked already. It exited with 3, the relay came back, and the live phone collected.

**Cause.** A revoked name may have a successor that only the unheard relay knows, so the request was turned away. Requests were kept only until half of the relays were heard.
The same befell `--mission`, `--issued-by`, and a name that only an unheard relay knew.

**Fix.** A closed log keeps every `revoke --yes` and `suspend --yes` that it holds up or turns away as *unavailable*, and the answer says so.

**Tests.** `what_a_closed_log_cannot_select_yet_is_kept`, and the scene `test_a_revoked_name_does_not_void_a_list_during_a_restore`.

**Cost.** A kept request with a name that nobody has is refused whole when its turn comes, and leaves an empty revocation.
