# http-7: callers that timed out filled the gateway's memory

**Found by** an independent tester of the gateway under load.

**How it showed.** While the disk stalled, four callers that repeated orders of 8 MiB made the gateway grow by 40 MB a second.

**Cause.** A handler is dropped when its caller leaves, which gave its turn and its share of memory back. Its job stayed in the dispatcher's queue with the payload. Calls of the device on blocking threads piled up in the same way.

**Fix.** The turn and the share are one `Allowance`, and whatever outlives a handler holds it.

**Test.** `test_callers_that_time_out_fill_the_gateways_memory.py`.

**Considered and dropped.** Running every handler to its end would let abandoned long polls use the turns up.

**Cost.** During a stall, repeats get 429 once the abandoned ones have taken the memory.

**Review.** Only read. No find.
