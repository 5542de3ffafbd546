# permit-76 (open): after a restore, a later `--until` reopens only some of a huge mission's edges

**Found by** reading, and shown on the authority's logic. Mail is kept, and giving `--talk` too reopens all.

**Cause.** A hold that a restore has brought back yields only to a change that brings a permit about. The rule is logged in parts, and only the first finds the mission ended.

**A possible cure, not tried.** Let each part say whether the mission had ended before the first.

**Test.** `a_later_end_reopens_every_part_after_a_restore`, expected to fail.
