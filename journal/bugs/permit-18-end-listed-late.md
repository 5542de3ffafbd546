# An edge's end was listed 30 days late

**Found by** an independent tester of permissions.

**How it showed.** An edge had a short explicit grant and a rule. After the rule was narrowed, `grant list` showed the rule's end, and `grant renew --expiring` passed it over.

**Cause.** The grant kept the rule's term, and only a timer in the leader knew better.

**Fix.** The grant is [limited](permit-1-ends-that-relays-did-not-know.md) to its explicit term, and is then like any explicit grant.

**Tests.** `an_explicit_grant_that_outlives_its_rule_is_listed_and_renewed`.

**Cost.** None beyond that of limits.
