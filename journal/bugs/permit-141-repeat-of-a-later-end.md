# permit-141: after a restore, the repeat of a later `--until` reopens only some edges

Open. It is what [permit-76](permit-76-later-end-reopens-one-part.md) has left. Mail is kept, and giving `--talk` too reopens all.

**Cause.** The first part sets the new end. If the leader is lost then, the repeat finds the mission running, and so brings no permit about. A hold that a restore has brought back yields to nothing less.

**Why it stays.** Letting every `--until` count would reopen edges that a lost `--talk none` had closed. A sound fix keeps the unfinished job in the state, and so in snapshots and on cards.

**Test.** `huge_rule::the_repeat_of_a_later_end_reopens_the_parts_that_a_lost_leader_has_left`, which is expected to fail.
