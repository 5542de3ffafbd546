# truth-521: the audit records a replacement of a node that failed

**Found by** an independent tester of the operator's tools. Rank 3. Open.

**How it shows.** `authority replace` is run before the new node, or with a mistyped zone. Nothing is replaced, but the audit has `authority replace`, with no mark. In the first case it has an entry for each try, 275 in one command's 30 s. Relays keep each for good.

**Cause.** `pass_to_node` logs the entry before the node is asked.

**Tests.** The scene marked truth-521, which is expected to fail.
