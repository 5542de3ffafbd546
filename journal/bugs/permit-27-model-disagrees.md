# The model of operators' commands disagreed on three seeds

**Found by** [the model](../model-of-overlaps.md), in 5,000 eventful seeds. The authority was wrong each time.

| seed | how it showed | cause | fix |
| --- | --- | --- | --- |
| 104757 | A leaver's released reports were handed over six days after her explicit grant's end | A release extended that grant by 31 days, as if someone had renewed it | The release keeps to the grant's end, also one that a later `grant sync` sets. It says so if that has passed, and `grant renew --expiring` then renews the grant |
| 100519 | `grant add --mission --regrant` beside a move opened one edge of the mover, and left another held | A regrant waits between its plan and its entry, and the move fell between. Nothing looked again at an edge that was granted just after its hold | A mission's grant takes turns with changes to missions. Any request for grants reopens the edges that were held after its plan |
| 103353 | A roster's preview counted four edges as reopened, and two stayed open | A mission's key brought one person back and left another out. Their edges were reopened by the revocation that ended their grants, and stayed open until the next review | An edge that a change ends is never reopened by it |

**Tests.** The three seeds, and in `permissions::`: `a_release_makes_no_explicit_grant_longer_and_a_renewal_does`, `a_sync_brings_the_end_of_released_reports_forward`, `a_missions_grant_gives_nothing_to_one_who_has_just_left`,
`an_import_opens_an_edge_that_is_held_after_its_plan` and `a_missions_key_that_brings_one_back_reopens_no_edge_to_one_whom_it_leaves_out`. None was played on real processes.

**Wrong guesses.** Seed 104757 was first put down to the model, which left out releases of held mail while days pass, and had let this one slip through in an overlap. The model now keeps such releases' terms and leaves none out.
Seed 103353 looked like a miscount, and was a short leak.

**Cost.** A leaver's reports on a lapsed explicit grant need a renewal as well as a release. If a `grant sync` has dropped her rows, they stop for good at the grant's old end. A leaving waits for a `grant add --mission` that is ahead of it.
