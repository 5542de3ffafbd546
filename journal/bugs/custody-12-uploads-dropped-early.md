# An upload was dropped after 30 s, and not after an hour

**Found by** an independent tester of custody.

**How it showed.** A phone that synced on a byte budget uploaded the same 60,000 bytes every 40 s, for ever. A relay's restart also cut any partial upload's hour to 30 s.

**Cause.** A relay gave 30 s to a body that looked complete, and to any that it found at its start. Most of those are leftovers, such as freed chunks that a restart brings back. But a budget can end between the last chunk and the envelope.

**Fix.** Every body waits an hour. A likely leftover goes earlier only when its room is wanted: its sender is at the limit for uploads, or the disk is short.

**Test.** `admission::a_body_waits_for_its_envelope…` in the relay.

**Cost.** Leftovers can keep their space for an hour on a disk that has room.
