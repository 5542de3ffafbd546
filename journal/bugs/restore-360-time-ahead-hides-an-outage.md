# restore-360: a time that is ahead hides part of a blackout (open)

**Found by** the author of [restore-214's fix](restore-214-late-ends-after-a-blackout.md), as what it leaves.

**How it shows.** The time is 500 s ahead, and every machine is then off for 600 s. The authority counts 100 s, so a grant for five minutes still holds.

**Why no fix exists.** No monotonic clock spans a blackout. The authority has only its log, and the wall clocks before and after. Each case with a time that is E ahead and a cut of E + C has a twin, with a right time and a cut of C, in which all of those read the same:

| the wall clocks before the cut | the twin |
| --- | --- |
| Were ahead too | They were right. If a step forward is logged, it was a true correction |
| Were right, and so seemed E behind | They were E behind, and were set at the boot |

A rule does the same in both. If it counts less than E + C, things end late in the first. If it counts more than C, accepted mail that is still valid is deleted in the twin. And E has no bound, since a network can be founded ahead, so only ending everything at each blackout would never be late.
To ask the operator for the length of each blackout tells the two apart, but then no network would deliver after a power cut until someone answers. Phones' monotonic clocks may span the cut, but a stolen one could then end everyone's mail.

**Also weighed.** Logging how far the wall clocks are behind, and adding that after a blackout. It looked like a fix for the second row, until its twin was found. No code was tried.

**Test.** `it_does_too_if_the_cut_is_longer_than_the_error` is expected to fail.

**Review.** Read. The twins hold.
