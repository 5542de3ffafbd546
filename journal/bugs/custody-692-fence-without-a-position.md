# custody-692: some cancelled payloads still keep their space

**Open.** Rank 3. It is what custody-601 has left, and its fixer named it.

**How it shows.** A standby cancels a bundle by its id alone. Nothing is handed over, but relays hold the payload and charge its sender until it expires or its notice is collected.

**Cause.** A relay finds a bundle by its position, and this fence has none. By reading, the same holds for a fence that has come through a relay of 0.5.0, and until a restart for a copy that comes over ten minutes after its fence.

**Test.** `a_cancellation_without_a_position_frees_the_payload`, which is expected to fail.

**No fix was tried.** It would read the edge's whole queue, or need an index by id.
