# truth-631: damage that had long been repaired kept a phone from being *caught up*

**Found by** the reviewer of [truth-562](truth-562-caught-up-at-the-relay-that-never-had-it.md), whose fix had made it take two damaged custodians for three. Rank 3. It is the part of [truth-563](truth-563-unrelated-damage-delays-a-gap.md) that is not forced.

**How it showed.** One custodian finds damage and fetches its loss. Up to 31 days later another does the same. Every verdict then put older gaps in doubt, though no accepted bundle could be lost.

**Cause.** A relay told of its damage for as long as a bundle can be valid, whatever it had merged since.

**Fix.** A relay has *made up* for its damage in a partition once it has merged that from both other custodians, while each was whole and told of no damage. It then tells of none, to phones or peers.
Two that have lost the same bundle each wait for the other, so neither ever gets there.

| not taken | why |
| --- | --- |
| Stop telling once the copy is whole | Two damaged relays become whole by hearing all others, also if both have lost the bundle |
| Save that it has made up | Its next start finds the same damage, and cannot tell that from new |

**Test.** `damage_that_was_repaired_in_time_puts_no_gap_in_doubt`. The tests of truth-202 and truth-562 pass as they were.

**Cost.** A peer that is wiped or replaced, or runs 0.5.0, tells of no damage, so a relay can make up beside it wrongly. That peer's own verdict was *caught up* before too, and phones go on to it.

**Review.** On real relays, damaged an accepted bundle on two or three disks, and started them in eight orders. The phone never heard *caught up*, and got the notice once the sender had connected. With the disks damaged and repaired in turn, both bundles came. Not tried: a phone with an unrelated gap, and damage that a running relay finds.
