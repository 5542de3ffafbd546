# custody-692: some cancelled payloads kept their space

Rank 3. It is what custody-601 has left, and its fixer named it.

**How it shows.** A standby cancels a bundle by its id alone. Nothing is handed over, but relays hold the payload and charge its sender until it expires or its notice is collected.

**Cause.** A relay finds a bundle by its position, and this fence has none. By reading, the same holds for a fence that has come through a relay of 0.5.0, and until a restart for a copy that comes over ten minutes after its fence.

**Fix.** The expiry pass reads the edge's queue, and shrinks each bundle whose id such a fence names. One search serves all of an edge's fences. It is made again two minutes later, for copies that the fence has overtaken.

**Cost.** At most 1,024 background reads in 2 s for all edges together, so a queue of a million takes half an hour. A restart searches again.

**What is left.** By reading, a copy that comes after the last search keeps its payload until a restart, its expiry or its notice.

**Test.** `a_cancellation_without_a_position_frees_the_payload`, which failed before.

**Review.** On real processes, a standby cancelled two of five large orders, one of them for only one of its two recipients. Every other copy came whole, also after all relays were killed, and with one down meanwhile. `test_a_standbys_cancellation_frees_the_payload` fails without the fix.
A repeat that has left has a position, and the primary's payload then stays: [custody-851](custody-851-standbys-cancellation-keeps-a-payload.md).
