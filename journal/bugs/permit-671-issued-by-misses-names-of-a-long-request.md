# permit-671: `--issued-by` misses the last names of a long request that the key gave up

**Found by** the fix of [permit-332](permit-332-issued-by-misses-a-giving-up.md), as what it left. Open.

**How it shows.** Of 1,000 phones whose held-up revocation a stolen key gave up, about 600 are suspended. The answer says under *NOT undone* that the rest are lost, and to repeat the request.

**Why it stays.** The names are only in a mark, and relays bound their marks.

**Test.** `issued_by_suspends_all_of_a_thousand_that_a_given_up_request_named`, which is expected to fail.
