# An edge at its limit of 4 GiB loses nothing

Nobody had tried an edge's limits on real processes. A sender queued payloads of 16 MiB for an offline recipient.
Relays accepted 256 of them, and the next two stayed in the outbox. Its other edge went on working. Once the recipient collected, it got all 258, once each and in order.

The limits of 2,000,000 bundles and 65,536 runs go through the same check, in `accept/admit.rs`. They were not tried.
