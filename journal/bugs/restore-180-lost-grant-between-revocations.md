# restore-180: a bundle passes a revocation whose grant a restore has lost

Open. Found by the simulator: seed 930022180 at `3a878728`, as a breach of P2.

**What the trace shows.** An edge is revoked and granted again. Its sender queues a bundle, and every machine reboots within 0.2 s of the grant. The edge is revoked again, and the authority is restored.
It adopts the second revocation. The operator grants the edge a third time, and the bundle leaves the outbox on that grant.

**Likely cause,** not confirmed. The restored log has the second revocation and lacks its grant. So the third grant's `follows` names the first, which the sender knew as dead when it queued (`bar`, in `outbox/placing.rs`).

**What would end it.** After a restore that adopts a revocation of an unknown grant, a new grant must not claim to follow the last known one directly.
