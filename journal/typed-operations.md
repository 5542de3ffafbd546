# Typed operations

## The problem

Permissions depended on parsing the audit trail's English, in nine files. `roster/deeds.rs` read "ana leaves dam and joins ridge", `state/authors.rs` split on `" minutes, "`, and a tab at the end of a subject told an exact entry from an old one. To reword a message could change what `--issued-by` closes. Each change of members could read the whole trail.

The same reaching about had tied the leader into one circle of imports: 111 of its 139 files in 0.6.0, by `tools/check-imports`.

## Records

Each entry of the trail is now a `Record`: a key, a time, a `Verb` and a `Detail`. Its action and its operator's name are written from that, and the handler adds a subject for people. A grant, a membership, a rule or a zone names its record by its `Issue`, which is the same key and time. An index by time replaces the reading of the whole trail.

| option | verdict |
| --- | --- |
| Give every grant and membership a list of operations' ids | No. `Issue` is in the layout of every release's log, snapshot and card. It names the same thing already, and a job's parts have a time each, which `--since` needs |
| Type every subject, and render it when it is shown | No. We went through what decisions read of a *new* entry, and it is three things: the name in a `device add`, whether a confirmation moved the time, and whom a given-up request named. The rest is on cards since 0.6.0. To store each roster's every move twice would buy nothing |
| Have a leader convert old entries, and log the result | No. A restore brings old cards back at any later time, and the replay of a 0.6.0 log itself needs one of the conversions |
| **Convert each old entry as it enters the state, by a function of that entry alone** | Chosen. A snapshot, a replay and a restore then agree, and the samples show it byte for byte |

One kind of sentence cannot be read alone. In `Nowak, Quentin leaves dam, Abara, Ola joins ridge`, only the known names say where a mission ends. We first meant to store every possible reading, which is the sentence again in another form. Those sentences matter only for the places that 0.5.0 reserved, so `released/places.rs` converts each place's when it is first needed, and again only after a restore has brought more. To convert all leavers' at once would have stalled a large leader.

A request that is too long to keep had only its words, and `--issued-by` parsed those if a stolen key gave it up. Its first targets now travel beside the words.

The audit's search still reads subjects. It looks for what people have seen, and decides nothing.

## One operation

A repeat was known in five ways: by its revocation's id, by a card with its answer, by a card with its rank in the trail, by a plan that the leader kept in memory and on a third kind of card, and as a held-up request. Two of them each had their own way to tell whether another change had come between, one by ranks and one by the trail's words.

Now there is one stored `Operation`, which is *kept*, *held up*, *begun* or *ended*. It goes into the same entry as its change. Each record names its operation, so "has anything come between?" is one question: is there a later record of another operation? A job's parts write how far it has got, which any later leader can tell.

| option | verdict |
| --- | --- |
| A card for every request | No. No card ever goes away, and each relay has all. It would double what the trail costs, for requests that no repeat could need |
| Commands' operations in the log alone | No. An old backup would bring back counts that were heard since, and a restore would lose those that were not |
| **A card for each id, 256 shared ones for commands, and none where nothing is open** | Chosen. The number of cards is what it was |
| One operation for all that a caller does under one id | No. Another operator's change between two of its requests would refuse the second, on its first try |
| Store a job's plan, for any leader to finish | No, as [before](long-jobs.md). What is left follows from the state, and a stored plan can go stale |

A request that has made a revocation under its caller's id still has that revocation for its stored result. Relays witness it anyway, and a card beside it would only be a second truth. So `revoke`, `replace` and `quarantine` still ask whether their revocation exists.

**Cost.** The leader no longer keeps plans in memory, so a retyped command's lists have their first 32 lines under any leader, where that was so only under a new one. The counts are whole, and so are the lists of a command that retries by itself. Each record's card is about 45 bytes longer, by its layout.

0.6.0's three kinds of card are read as operations. A sample that 0.6.0 wrote, with each kind, replays to the bytes of its snapshot.

## Supports

`Suspects` are the operations that `--issued-by` and `--since` mean. Four functions had each worked them out anew from the request. What rests on them follows from the state alone, so it moved to `state/supports/`, and the leader only selects, previews and logs.

A hold's suspension, its extension and its lifting were built in three places, and an operation could end in two ways. Each is now one function.

## Lines

| | 0.6.0 | before | now |
| --- | --- | --- | --- |
| `leader/` | 22,828 | 23,797 | 22,618 |
| All of the crate's sources | 35,325 | 36,715 | 37,212 |

The review had judged that 2,000 lines would go, and they did not. The leader is smaller because about 1,000 lines that need only the state have moved there. The parsers and 0.6.0's three kinds of card must stay for as long as old logs replay, beside the types that replace them. And most of `--issued-by` is rules about what to withdraw, which no other record of authorship would shorten.

## The circle

Six imports made it, each of something low that lived in a high file: a constant that the signer needs, in the admin's `Call`; two readers of the trail, which the tending of rules uses; `Losses`, `Zones` and `authorize`. With those moved, the largest circle is `diagnosis/`, at 15 files. CI fails above 20.

The check follows a name that a module only passes on to the file that defines it. Its first version took `pub(in crate::leader)` for an import, and counted 118.

## Review

A second model read the three commits against the code that they replace: keyed and retyped repeats, previews that are overtaken, cards that return in a restore, 0.6.0's three kinds of card, given-up requests, and the places that 0.5.0 reserved. It found no case that leaves a permission standing.

It found one wrong refusal, http-1261. A request under a caller's id is known by its kind alone, and an import sends one change of members for each mission with leads. So those share an operation, and any other change between two of them refuses the rest, on the first try and on each repeat. The mission is now part of the name.

One thing differs, and was left. An answer is now noted even if its request has a revocation of its own. That revocation still comes first, so it matters only if a repeat of a pending one is refused, and a restore then loses it. The next repeat is then refused too, and asks for a new key.
