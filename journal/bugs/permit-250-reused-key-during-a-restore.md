# permit-250: during a restore, a reused key is called committed and the thief collects

**Found by** an independent reviewer of the fix of permit-209.

**How it showed.** On six relays, ana was revoked with an `Idempotency-Key`, and got a new phone. The authority was restored from an earlier backup while that phone's custodians were down. The same request again got 200 *committed*. When the relays returned, the second phone collected its orders. On three relays the same steps gave 409, since any two of them know every phone.

**Cause.** A log that waits for relays takes no request for a revoked name, whose successor only an unheard relay may know. It made an exception for every id that it knew. So whether the first try still held was judged by a directory that lacked the new phone.

**Fix.** The exception holds only once every name has been heard of, or while the first try is pending. Otherwise the answer is 503, and says that a later phone needs a new request. We did not choose 409, since the first try may well hold.

**Test.** `test_a_reused_key_is_not_called_committed_while_the_new_phones_relays_are_unheard`, in `regressions/tests/permission/test_keys_are_done_once.py`.

**Cost.** A true late repeat waits for those relays too. Neither keeps deliveries closed: only a request with a new key does.
