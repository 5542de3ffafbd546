# permit-530: `--issued-by` missed a zone or a fill from before 0.6.0

**Found by** reading, as what was left of [permit-204](permit-204-issued-by-misses-fills.md), and shown on a log that 0.5.0 wrote.

**How it showed.** Under 0.5.0 a stolen key moves a phone into a zone that has a mission, or gives a mission `--members all` before a good key sets its `--talk`. After the upgrade, `--issued-by` said *committed*, and the orders went on.

**Cause.** Those releases kept no author of a zone. The upgrade took the last who said who may talk for the author of a fill.

**Wrong guess.** That old data cannot tell. The audit trail has each `--members`, and the record that serves its search has whom each import corrected.

**Fix.** Both are read from there. A suspension first writes the zone's card, so that it holds as any other does. A restore loses the record of whom an import touched, and the answer then names that import under *NOT undone*.

**Tests.** Three in `permissions::old_data`, which failed without the fix.

**Cost.** `--issued-by` reads the audit trail a few more times, which was not timed. An old import that only repaired a device's mission after a restore counts as having given its zone.

**Review.** A reviewer upgraded live networks from 0.5.0, and both revoked and suspended. The key had given a zone by an import or a sync, also to a phone that was then replaced or off the roster, or a fill behind two later rules. All 14 held. What a restore leaves is permit-672.
