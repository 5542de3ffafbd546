# restore-237: a revived request can pass for fresh

**Found by** an independent reviewer of the fixes of restore-200 to -208, from the limits that their author had listed. Rank 2.

**How it showed.** The nodes' clocks were half an hour ahead when a revocation was held up. It was repeated, and the name got a new phone. After a restore, `status` said to "repeat that now".

**Cause.** A mark's date is by the nodes' wall clocks, and is compared with the last checkpoint that relays saved. By reading, the same follows if all relays lose power within 5 s of a giving-up.

**Fix.** A card says of each asking that it is settled, and a whole log drops such a mark by itself: see [the design](../marks-that-travel.md). No clock has a say.

**What is left.** A mark that was lost, and so never settled, is still told by its date if a backup brings it back. That takes what is left of restore-235 first.

**Tests.** The scene marked restore-237, `a_settled_mark_that_comes_back_with_an_old_log_closes_nothing`, and `restore::brake_model`.

**Review.** A second reader restored all nodes beside a relay that was put back to a settled mark. Nothing was closed. Wrong clocks were not tried again.
