# A queued bundle did not go with the next `send`

**Found by** a tester of the clients.

**How it showed.** A photo was queued offline. Three later sends to somebody else exited with 0, and the photo stayed.

**Cause.** `send` hung up as soon as its own bundle was accepted.

**Fix.** It tells its own result, and then stays until the earlier bundles have gone or its timeout is over.

**Tests.** `applications::send_takes_earlier_bundles_along`.
