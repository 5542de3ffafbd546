# truth-1400: a backup could call a value `superseded` that its original had sent

**Found by** reading, in a review of `--latest`. No release has it.

**How it showed.** A backup holds a battery's level and a position. The original replaces the level, sends the position under the edge's first number, and is lost. The backup replaces the position, and sends the level under that number. It then asks whether the second number was ever used. It was not, so the position was *superseded*, though it arrived.

**Cause.** The proof assumed that every copy of a phone gives the same bundles a number. That is not so for values, for bundles of unknown age, or for orders that a leaving may have stopped.

**Fix.** The question about a line comes before any such bundle gets a position, in the same round trip as that bundle's own question. If a value is replaced only after one has gone ahead of it, it ends as *unknown*. The answer is used at once and not kept, since a snapshot could carry it past its truth.

**Test.** `a_number_that_this_store_has_given_to_a_value_hides_no_other_copys_bundle`.
