# custody-65: one large bundle broke slow links between zones

**Found by** an independent tester of the core.

**How it showed.** With 2 MB/s between relays, a sender uploaded one bundle of 15 MiB to each custodian in turn, 40 MiB in all. Relays logged that they had lost their peers.

**Cause.** Chunks had no answer, and a ping waited behind megabytes of them, so the relay took its peer for dead. The sender heard only pongs meanwhile, and took its relay for stalled.

**Fix.** A peer answers each chunk. While a sender's chunks are arriving there, it gets an empty `Answers` four times a second, which phones already count as progress.

**Tried first.** The peer's answers alone. The sender still left, and uploaded as much.

**Test.** The scene `test_one_large_bundle_breaks_no_link_between_zones`.

**Cost.** One small frame for each chunk and peer. Another phone's mail through the same relay still waits behind the body, until that phone tries another custodian.
