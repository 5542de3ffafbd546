# file-682: short calls on a slow link never got past the slips

**Found by** an independent reviewer of file-516's fix. Rank 3.

**How it showed.** A phone had read an order with 100 files. It then made 15 calls of 3 s, on a link of 4 KB/s that delayed each 4 KiB by 0.3 s more. The short orders behind that did not all come, as they did after an order with two files. In another run of 12 such calls, it signed for nothing.

**Cause.** Each call began with 8 KiB of the same slips, ahead of the request for mail, and ended before they had arrived.

**Fix.** A link that begins with slips from an earlier one starts its window at 1 KiB, and doubles it as before. So each call gets mail, and has a few slips kept. Slips that no receipt waits for go behind the request for mail, as in [file-681](file-681-unanswered-slips-take-each-budget.md).

**Tried.** An earlier attempt began each link with four slips, and the scene still failed. Why is not known.

**Cost.** Up to three more round trips for the slips of an earlier link.

**Test.** `test_short_calls_on_a_slow_link_get_past_the_slips`, which now also asks for the receipt.

**Review.** The change was only read.
