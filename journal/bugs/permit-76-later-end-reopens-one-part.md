# permit-76: after a restore, a later `--until` reopened only some of a huge mission's edges

**Found by** reading, and shown on the authority's logic. Mail was kept, and giving `--talk` too reopened all.

**Cause.** A hold that a restore has brought back yields only to a change that brings a permit about. The rule is logged in parts, and only the first found the mission ended.

**Fix.** Each part says whether the mission was over before the first.

**Test.** `a_later_end_reopens_every_part_after_a_restore`.

**What that left** was [permit-141](permit-141-repeat-of-a-later-end.md).
