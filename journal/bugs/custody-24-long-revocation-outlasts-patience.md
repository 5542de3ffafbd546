# custody-24: a revocation that took over 2.5 s to arrive kept a relay from every later lease

**Found by** an independent tester of the core, on 0.3.0, with relays that reach the authority at 8 Mbit/s. It takes no fault.

**How it showed.** The operator ended a rule of 202,050 edges. The command exited with 3, no relay got a lease again, and nothing was delivered to anyone until the links became faster.

**Cause.** A revocation is one frame, of 16 bytes an edge. The relay counted the leader as heard only at the end of a whole frame, and left a leader that had been silent for 2.5 s.
It then dialled again, and was sent the same frame from its start.

**Fix.** A relay stays on the link while bytes of a frame keep coming (`is_amid_frame` in `relay/src/links/lease.rs`). The review of [frames that grow](custody-2-frames-over-the-limit.md) had made that change
before this report came, with no test of its own.

**Tests.** `a_leader_is_not_left_while_a_long_frame_of_its_is_still_arriving` fails with that check taken out. The tester's scene,
`test_a_revocation_that_takes_seconds_to_arrive_costs_no_relay_its_leases`, fails on 0.3.0 and passes now.

**Cost.** Leases come on the same link, so a relay still delivers nothing from when its lease goes stale until the frame has arrived. That is the safe side: the frame may be what stops a delivery.
