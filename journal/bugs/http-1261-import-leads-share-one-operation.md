# http-1261: an import's appointments share one operation

**Open.** Found by reading, and not reproduced. See [the review](../typed-operations.md#review).
