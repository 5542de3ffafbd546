# truth-127: a `cancel` that begins at a relay which has just been revoked stays pending

Ended by [one asker](../one-state-for-each-copy.md).

**Found by** a reviewer of the fix for [truth-125](truth-125-cancel-beside-a-revoked-relay.md), of which it is the rest.

**How it shows.** The sender's nearest relay is revoked, and runs on. A `cancel` in the next seconds says *pending* for its whole timeout. The next one is answered at once.

**Cause,** by reading and not traced. The revoked relay drops the question, and the device asks again on the same link. No fix has been tried.

**Test.** The scene `test_and_at_once_if_that_relay_is_the_senders_nearest_and_runs_on`.
