# permit-500: the operator's clock decides whether a grant has begun

**Found by** an independent tester of clocks.

**How it shows.** With the operator's clock 9 hours ahead, `grant import` opens an edge whose `valid_from` is 8 hours away, and mail passes. With the clock behind, a row that has begun is refused, and its whole file with it.

**Cause.** `operate/grant.rs` gives `read_grants` the machine's own time. By reading, so does the admin API. Rosters take the authority's.

**Fix.** Both take the authority's time, as rosters do.

**Cost.** One more request for each import. A faulty file is named only once the authority answers.

**Test.** `test_operators_clock_decides_when_a_grant_begins.py`.

**Review.** Ran `grant sync` and the API's, with a good and a faulty file, and a faulty roster, while a restored authority waited for relays. A good file kept deliveries closed until its repeat. A faulty one was named at once, and closed nothing.
