# A relay kept a void placement

**Found by** the simulator (seed 1332078314), and shown on real processes by an independent tester.

**How it showed.** A placement reached few relays, and a restore lost it. A retirement followed, by `authority resume` or by request. The
relays that had the lost placement kept it, since its epoch was the higher, and passed it on. A quarter of the mailboxes stayed *delayed*.

**Cause.** The authority stops believing a key as soon as its successor signs. A relay did so for checkpoints and revocations, but for
placements only once the retirement was complete. By then the leader had sent its placement, which it does once on each link.

**Fix.** Of two placements, one whose key's card retires the other's wins, whatever their epochs, whichever came first and whoever brings it.
The same gap let an outgoing key give a lease with a higher number after its successor had given one. That is refused too.

**Tests.** `a_placement_under_an_outgoing_key_gives_way_to_its_successors_and_spreads_no_further` and
`an_outgoing_key_gives_no_placement_and_no_lease_once_its_successor_has`, in the relay's logic tests. The older test beside them
asked only whether the relay releases again, which it did, on the wrong placement.

**Cost.** None.
