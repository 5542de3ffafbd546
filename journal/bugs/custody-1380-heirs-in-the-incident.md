# custody-1380: in the incident, phones wait for a relay that has just inherited their mailboxes (open)

**Found by** [a quarter of the target on separate machines](../where-the-time-goes.md#the-answer), at `62b26b7d`. The reconnect p99 was 3.5 s, and the longest took 26 s.

**Cause.** An heir repairs and serves on one thread. In the first rush its phones waited up to 6 s behind the repair. Then the drains starved the repair, so that some mailboxes still had only one whole copy when the relay with that copy hung.

**Open.** `de9ca64b` has since changed how heirs are filled, and `c48819db` where long mailboxes go. With both, `0012d5bd` [played twice more](../where-the-time-goes.md#the-quarter-again).
With a new seed the heirs were filled in time, and the p99 was 1.4 s. With the first seed, an heir's host took 56% of its cores. It filled next to nothing, the p99 was 5.1 s, and the longest took 39 s.

Those 39 s did not need the heir to fill. They had [two causes at the relay that restarted beside it](../proofs-in-place-of-waits.md#a-restart-beside-a-starved-heir), which are mended. That has only been timed in the simulator.
A starved heir still serves and fills slowly. At full size, phones also waited 4 to 8 s at a relay that was refilling while a second hung. [One rule for that](../the-price-of-distance.md#tried-and-not-kept) did more harm than good.

In [the whole target's second run](../where-the-time-goes.md#the-whole-target-again), which had those mendings, an heir's host took 62% of its cores, and the other two custodians of many of its mailboxes failed. The p99 was 8.7 s, and the longest took 65 s. That relay kept all its 214 partitions throughout.
