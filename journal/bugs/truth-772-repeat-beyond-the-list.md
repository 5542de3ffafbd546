# truth-772: a repeat counts twice if its original is beyond the report's list

[words-for-doubt.md](../words-for-doubt.md) has the fix, and what follows is from before it.

**Found by** the author of [truth-203](truth-203-report-counts-a-repeat.md)'s fix, as what it left.

**How it shows.** A phone collects an order, a thousand others, and a standby's repeat of the first. The report counts 1,002. The same holds behind the first 1,000 waiting bundles, or those that a custodian reads in a second. No bundle is left out.

**Cause.** A receipt frees a bundle and names only its position. A logbook keeps the ids of the last 1,000 handovers.

**Why nothing that is kept can tell.** Take two histories, in which the last bundle is a repeat of the first, or the first was another bundle. After 1,000 handovers, the relays and the authority hold the same in both.
The phone knows, but it is the one that was stolen. If its receipts could call a bundle a repeat, a thief could take what he has read out of the count.

**What would end it.** Relays would have to keep the id of every bundle that they have handed over for as long as a repeat is valid, 30 days, and a report would have to read them all. That was not tried.

**Test.** `a_repeat_shows_though_a_thousand_handovers_have_followed_its_original` is expected to fail.
