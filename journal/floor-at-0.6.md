# The floor rises to 0.6.0

**The problem.** Four open bugs needed a program from before 0.6.0, and each had a proof that no fix in later programs could end it: restore-361 (a leak), truth-550 (a loss),
truth-564 and file-393. Serving those programs also kept a second way past a lost bundle, a second way to end a file that is too large, and a second date on each regrant.

| option | verdict |
| --- | --- |
| Stop testing old programs, and keep serving them | The leak stays, and nobody is told |
| Turn away phones only | The branches for old relays and leaders stay, untested |
| Turn away whatever can be told, and delete what serves it | **Chosen** |

## Who can tell

| who refuses whom | by what |
| --- | --- |
| A custodian, a phone | `Hello.version` below 6. A revoked phone still hears of its revocation first |
| The authority, a relay | The release in its report. It gets no lease, and `status` names it |
| The command, the authority | The leader's release in `status`, or a request that the leader cannot read |
| The authority, a command | A joining that does not say whether an import made it. Its other requests mean what they did |
| A relay, a peer | A Pong without `answers_marks`, which tells only 0.4.0 and earlier |

Release 0.6.0 added no field that its relays or leaders always send. So a relay or a phone cannot tell a server on 0.5.0 from one on 0.6.0. A network that skips 0.6.0 one relay at a time
is therefore stopped only at the authority's upgrade, or at the first command. The manual has such a network stop all its nodes.

## Cards that say less

A card's `reads` rises only when its phone connects, so cards of 4 and 5 stay in the directory for as long as a phone is in a drawer. Senders now take every card for at least 6: no relay serves that
phone before it is updated, and it then reads what waits. Going by the card would have kept truth-550. So a file for such a phone now waits, where it ended as `unsupported`.

## What went, and what had to stay

Gone: relays' stand-ins for lost bundles, the note that had a recipient decline a file for its old sender, the wait for cards before attaching, unpaced links to peers, redating of regrants,
the command's second tries without a key or an intent, and the table of what 0.4.0 would misread.

| kept | why |
| --- | --- |
| Sending `marks_ends`, `keeps_give_ups`, `names_earlier_phones` and `answers_marks` | 0.6.0 refuses or slows a peer without them |
| Sending `may_be_from_import` as false | A leader on 0.6.0 takes its absence for an old command |
| `Change::RedateRegrants` | Logs of 0.6.0 replay to the same numbers |
| `lists_files`, and a file that is stopping as `unsupported` | Outboxes of 0.6.0 have them |

file-393 ends only in that its application is no longer one that the manual describes: since 0.5.0 the manual has an application that takes no files call `put_files_off`. One that does not is still bounded by half of the free disk, which its scene checks.

**Tests.** Those that only talked to an old program are deleted with the code (http-510, file-9, file-31, file-651, restore-215, and one each of file-571 and restore-33). The others now talk to 0.6.0.
