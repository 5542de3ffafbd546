# restore-180: a bundle passes a revocation whose grant a restore has lost

Ended: see [regrants](../regrants.md#a-lost-grant-and-a-date-that-is-too-early). Found by the simulator: seed 930022180 at `3a878728`, as a breach of P2.

**What the trace shows.** An edge is revoked and granted again. Its sender queues a bundle, and every machine reboots within 0.2 s of the grant. The edge is revoked again, and the authority is restored.
It adopts the second revocation. The operator grants the edge a third time, and the bundle leaves the outbox on that grant.
