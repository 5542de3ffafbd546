# restore-1062: a revocation during an election beside a slow disk stopped deliveries for 10 to 15 s

**Fixed:** the first checkpoint shares a sync with the request's hold. See [elections](../elections.md#a-revocation-during-that-election).

**Test.** `a_revocation_does_not_lengthen_that_election`
