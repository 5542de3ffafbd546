# phone-64: receipts ignored a byte budget

**Found by** an independent tester of the clients.

**How it showed.** An application that starts for each report had sent 600. A `sync` with 2,000 bytes then moved 81 KB. On a restored phone every call did.

**Cause.** The budget paid for one receipt an edge, but each run has its own, and a relay sent all above what was settled. Those of a lost branch settle nothing, so they came again.

**Fix.** Under a budget a `Watch` names how many receipts an edge may have. The relay sends those with the lowest `seq`, and says where it stopped. The device stores that with its lap.
A question about an expired bundle brings only the receipts that can cover it, unless another copy of the device may have given it another number.

**Rejected.** Cutting in the relay's order of runs: a long run's receipt would settle positions before a rival's receipt for them had come, and the device would not see the rival.

**Test.** `test_receipts_keep_to_a_budget`.

**Cost.** A restored phone still reads the lost branch's receipts on each lap, now over many calls. A relay of an earlier release sends all.

**Left.** By reading, three requests still bring all of an edge's receipts, since a word to the sender rests on them: the one when an edge ends or is held, a repeated submission, and a question about a bundle that may have two numbers.
