# permit-460: the upgrade forgot the suspension of a phone that was off the roster

**Found by** an independent reviewer of [permit-260](permit-260-night-off-the-roster-lifts-a-suspension.md)'s fix. Rank 2.

**How it showed.** Under 0.5.0, `suspend --issued-by` suspended a thief's joining of a filled mission, and a roster then left that phone out. After the upgrade a roster listed it again, and it got the mission's orders. Running the suspension again after the upgrade prevented that.

**Cause.** The upgrade suspended only the acts behind memberships on record, and a leaver has none.

**Fix.** A leaving notes that it has ended a suspension. The upgrade suspends the joining behind such a reservation of 0.5.0, unless that act has been suspended before, so a resumption lasts.

**Test.** `test_upgrade_forgets_the_suspension_of_a_leaver.py`.

**Limits.** A phone that came back under 0.5.0 already is active, until the suspension is run again. A leaver whose key was resumed under 0.5.0 while she was away returns suspended, and so does one whose suspension was for another key's roster. The old measure does not name the key.

**Review.** A reviewer upgraded live networks with suspended leads, with a replaced phone, and with a restore before the return. All held, and a resumption reopened each.
