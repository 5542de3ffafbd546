# permit-141: after a restore, the repeat of a later `--until` reopened only some edges

Fixed. It is what [permit-76](permit-76-later-end-reopens-one-part.md) had left. Mail was kept.

**Cause.** The first part sets the new end. If the leader was lost then, the repeat found the mission running, and so brought no permit about. A hold that a restore has brought back yields to nothing less.

| option | |
| --- | --- |
| Let every `--until` count | It would reopen edges that a lost `--talk none` had closed |
| Let it count for holds that have only run out | An explicit grant can run out on an edge whose rule is the lost one |
| **The state keeps the missions that a job has ruled anew, until the next revocation comes back from a relay** | Chosen |

We had thought that this needs cards too. It must not have them: after another restore the rule may be outdated again.

**Tests.** In `huge_rule`: `the_repeat_of_a_later_end_reopens_the_parts_that_a_lost_leader_has_left`, and `a_job_from_before_a_restore_reopens_nothing_that_a_lost_rule_had_closed` for the forgetting.
