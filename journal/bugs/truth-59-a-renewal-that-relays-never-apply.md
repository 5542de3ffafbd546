# truth-59: a grant was answered as renewed, and stayed lapsed

**Found by** the simulator, in seed 61006579. It was shown on the authority's logic, and not on real processes.

**How it showed.** A file's row renewed an edge to someone who had left a mission, just as its sender joined that mission. The answer said *renewed*, and relays called the grant lapsed for good.

**Cause.** The joining made it an edge that a leaving has left to lapse, so the row was rightly passed over when it was applied. But the answer was checked against the outcome only if a revocation had come meanwhile, and a joining is none.

**Fix.** The answer is always checked against what was applied.

**Wrong guesses.** The run had two restores, so we looked for a twin of the grant, and for an edition that relays had refused. A first test passed without the fix, since it let the joining be applied before the row was checked.

**Test.** `a_row_that_a_joining_has_overtaken_is_not_called_renewed`, which failed before.

**Cost.** One more pass over an import's rows, in steps. It was not measured.
