# truth-604: `why` advised a grant that is refused

**Found by** an independent tester of the operator's tools.

**How it showed.** For a revoked or withdrawn edge of someone whom the roster had left out, it advised `grant add --regrant`.

**Cause.** Only two of the six places that advise a grant asked whether an end had left.

**Fix.** The one function that words that advice gives none for a leaver, and the obstacle names the leaver.

**Test.** `why_advises_no_grant_for_a_leaver`.

**Review.** Only read. Nothing was found.
