# The independent check of 0.5.0

## The problem

The fleet and the simulator drive the library. Nothing had judged what users of the commands, the gateway, the admin API and `wss` see while nodes
fail under load. A model that wrote none of the product wrote `conformance/trial` from the brief and the manual. It knew the history's format and
the second checker's documented allowances, but read neither checker's rules before it wrote its own. [Earlier rounds](independent-check.md) have their own file.

```sh
POSTERN_BIN=target/release conformance/try-release NEW_FOLDER    # as root; about 12 minutes
```

## The promises, and how each is judged

| promise | check | planted violation |
| --- | --- | --- |
| P1: an accepted bundle reaches each recipient that is still authorized | `p1_custody` | A delivery is removed |
| P2: nothing reaches a device or edge after its revocation is committed | `p2_revocation` | Bytes 20 ms after a commit; a phone on `wss` that slept until then gets an old bundle, or a file |
| The same for a suspension, and for leaving a mission | `p2_suspension`, `p2_leaving` | That phone gets an old bundle |
| P3: nothing is handed over after its validity | `p3_expiry` | A file's piece 20 ms late |
| P4: a relay releases nothing 10 s after it last heard the authority | `p4_freshness` | A handover 10.02 s into a cut |
| P5: the sender's order, which urgency does not change. Only a standby's repeat may be `late` | `p5_order` | A delivery is moved to the end |
| P5: once each, unless the application is killed before it confirms | `p5_once` | A ticket's bundle comes twice |
| P5: a notice stands for each gap | `p5_no_gaps` | The notices are removed; so is a delivery |
| P6: no plaintext in a node's files or logs | `p6_secrecy` | A file with the payloads' marker is put in a relay's folder |
| P7: *caught up* covers all that was accepted before the device asked | `p7_caught_up` | A delivery is moved behind its verdict |
| Bundles and files come unchanged, and only to their recipients | `content` | Another hash; another device |
| Relays neither add nor remove urgency | `urgent_marks` | A mark is removed |
| Files come whole, whichever end is killed | `files_come` | A file is removed |
| An order reaches its whole mission, or the whole fleet | `orders_reach_all` | One copy of each kind is removed |
| What is queued (exit code 3, a 202, a recorded ticket) goes later | `queued_mail_goes` | Its delivery is removed |
| A standby loses no report | `standby_loses_nothing` | A report is removed |
| A takeover is not called a clone | `takeover_is_no_clone` | `device_cloned` in a status |
| A repeated ticket, key or revocation is one | `repeats_are_one` | A second id |
| *Cancelled* never comes | `cancelled_never_comes` | That answer for a delivered bundle |
| A sender hears the truth of each bundle and file | `outcomes_are_true` | *Expired* for a delivered one, and the reverse |
| Only a revoked device hears *revoked* | `revoked_is_true` | Another does |
| A revocation's report counts and names what was read | `reports_are_true` | Its list is emptied |
| The admin API's 200 lasts, has its own number, and is audited | `commits_last` | A number that is not listed |
| It refuses an unknown token, and a viewer's revocation | `tokens_are_checked` | A 200 |
| The network mends itself, nothing panics, and no call fails in a way that the manual lacks | `faults_cost_only_time` | A repair that does not end |

Every run plants these in its own record. It fails if a plant adds no violation, or if a check has no case to judge.

## Method

**The trial** runs three authority nodes and six relays as processes on one machine, in a network namespace, for 330 s.

| who | does |
| --- | --- |
| 600 phones of the fleet | Send 800 bundles/s by Zipf's law, 5% urgent, one in 1,000 a file, a fifth valid for 8 or 20 s. An order goes to all 753 devices every 9 s, 50 ms before a revocation |
| 103 thieves of the fleet | Ask every relay for everything, or stall. One, or its edge, is revoked every 3 s while mail and files flow to it |
| 8 phones on the commands, half on `wss` | `send` with keys, `--urgent` and `--attach`, and `recv --save`. Some commands are killed within their first 150 ms |
| 40 more, half on `wss` | Are revoked, lose an edge, are suspended and resumed, or leave, through the admin API. Half follow their mail meanwhile. Half first connect after the commit |
| Two gateways | Send to names and to the mission, cancel, and consume. One uses keys and uploads, and is killed and restarted. One uses tickets, and its standby takes over at each kill |

Twelve stories come in random order, each followed by a wait for repair: kills of a relay and the leader, of the authority and of everything; pauses of a zone's
relays and of the leader; cuts of the leader's zone, and of relays from the authority; a zone on empty or old disks; old disks that return cut from the authority, or beside
a dead zone; and a zone that is wiped while the only other copy is frozen. Cuts are nftables rules between the nodes' addresses, so phones still reach a cut relay.

**`chaos`** runs for ten minutes at 2,500 bundles/s, half its default, on 4,001 devices and 12 relays. The fleet's checker and `conformance/checker` both judge it.

## Results

**After the last fix, at `38ade87e` with seed 1152904108, the trial passed every check, and `chaos` passed both checkers.** Those had been [corrected](starved-driver.md) since the earlier passes, which follow.

**P1 to P7 held in the first three trials, but not in [the third `chaos` run](#a-chaos-run-that-failed). The third trial failed one check:** `status` said `device_cloned` after two of the standby's six takeovers.
One fell in the story of the frozen only copy, and one in the cut of the leader's zone. Each time the standby got its `restored` notice for an edge in two parts, so it
may have counted one takeover twice. That has [since been mended](standby-tickets.md#one-lapse-that-comes-in-parts), and a trial with the same seed then passed, with five takeovers. No mail was lost or repeated.
The twelve takeovers of the earlier passes did not show it, but they ran before `44af0bf0` changed that count.

All are optimized builds on one shared machine with 32 cores. Its load average was about 170 late in the third pass, in which the fleet noted 808 spans when it could not watch
its sockets (4 and 42 before). A handover in such a span is dated at its start, so that pass times P2 to P4 less sharply.

| trial | `35343266` | `038d1ac3` | `6977b86b` |
| --- | --- | --- | --- |
| Seed | 3249850443 | 3545624306 | 47623240 |
| Stories; takeovers | 15; 7 | 14; 5 | 12; 6 |
| Deliveries over `wss` | 3,253 | 3,715 | 2,272 |
| Violations | 0 | 0 | **3**, all of `takeover_is_no_clone` |
| Plants caught, of 32 | 32 | 31 | 32 |
| *Cases: commands and HTTP + fleet* | | | |
| `p1_custody` | 5,414 + 284,053 | 5,605 + 284,203 | 3,845 + 284,076 |
| `p2_revocation` | 1,726 + 15,605 | 2,166 + 13,265 | 1,003 + 13,328 |
| `p2_suspension` | 1,745 | 1,874 | 1,325 |
| `p2_leaving` | 728 | 626 | 331 |
| `p3_expiry` | 6,441 + 412,990 | 7,175 + 421,123 | 4,420 + 416,050 |
| `p4_freshness` | 125 + 13,997 | 125 + 25,845 | 297 + 10,280 |
| `p5_order` | 9,078 + 347,324 | 9,441 + 346,860 | 6,075 + 345,711 |
| `p5_once` | 10,018 + 347,662 | 10,292 + 347,212 | 6,611 + 346,068 |
| `p5_no_gaps` | 2,090 + 189,040 | 2,984 + 185,287 | 2,560 + 237,456 |
| `p6_secrecy` | 352 | 345 | 333 |
| `p7_caught_up` | 5,069 + 292,589 | 5,857 + 291,687 | 3,587 + 291,531 |
| `content` | 10,018 + 347,662 | 10,292 + 347,212 | 6,611 + 346,068 |
| `urgent_marks` | 10,018 + 347,662 | 10,292 + 347,212 | 6,611 + 346,068 |
| `files_come` | 609 + 276 | 442 + 269 | 344 + 292 |
| `orders_reach_all` | 2,550 + 20,366 | 2,680 + 20,366 | 1,967 + 20,366 |
| `queued_mail_goes` | 90 | 146 | 51 |
| `standby_loses_nothing` | 1,363 | 1,180 | 809 |
| `takeover_is_no_clone` | 16 | 15 | 13 |
| `repeats_are_one` | 813 | 863 | 530 |
| `cancelled_never_comes` | 4 | 14 | 6 |
| `outcomes_are_true` | 9,492 + 354,839 | 9,509 + 354,224 | 6,833 + 352,978 |
| `revoked_is_true` | 475 | 394 | 473 |
| `reports_are_true` | 20 | 20 | 19 |
| `commits_last` | 32 + 103 | 32 + 103 | 32 + 103 |
| `tokens_are_checked` | 124 | 118 | 120 |
| `faults_cost_only_time` | 16 + 2 | 15 + 2 | 13 + 2 |

The plant that was missed had fallen on a revoked phone, which may sign for a bundle that it never shows. Put on another phone in the same record, it is caught. It can fall so again.

| `chaos` | `35343266` | `038d1ac3` |
| --- | --- | --- |
| Seed | 885007940 | 3545624306 |
| Accepted copies | 1,770,470 | 1,765,684 |
| Bundles and handovers on revoked edges | 74,284 | 86,733 |
| Both checkers | Passed | Passed |

Each had 1,480 files, 2,600 urgent bundles, 30 orders to the whole fleet, and 80 kills, pauses, cuts and lost disks.

## Wrong guesses

- **The first two trials failed by the checker's own mistakes,** and were judged again once those were mended. It owed the fleet's orders to thieves, who never
  show one. And it had only the earliest time at which a command can have collected something, so it put mail inside a suspension or an outage that was printed after its end.
  A breach of such a window now needs both the earliest and the latest time inside it.
- **A standby that is copied before the new primary has run is an earlier copy.** The first trial took over from one untouched folder again and again. Nothing was lost or
  repeated, but `status` said `device_cloned`, and six waits for a status with no problem timed out. With a fresh copy after each takeover, as the manual says, it did not.
- **An order to the whole fleet reaches devices that the fleet does not play.** Its own checker called those lost. The trial moves these copies to its own record and finds them there.
- **All 20 reports said *at least*,** since every relay had restarted. A check that passed over those judged nothing. It now holds them to every accepted bundle that was read.

## Second reading: files in the simulator

| check | was it as strict as for bundles? | now |
| --- | --- | --- |
| A piece leaves after its expiry | Yes. It is judged by its envelope, and as a handover of its bundle | The same |
| A file is called *expired* too early | **No.** The least of three dates counted: the phone's first guess, any envelope's, and whatever the sender's library said last | The bundle's date in the history, which is checked against true time |
| A sender hears *withheld* of a file | **No.** Any revocation in the network excused it | Only one of that edge or its ends |
| `audit_copies` finds a stored piece in two zones | **Nearly.** Another submitted header could stand for it, whatever file and bundle it named | Only the bundle's position may differ, or the date as for bundles |
| `audit_copies` passes over a file that is taken back or declined | Bundles have no such excuse. It is justified: relays free those pieces at once, and P1 leaves them out | The same |

The audit looks for a header, of pieces and long bundles alike, and not for each chunk. A batch of seeds now fails if it audits no piece.
With one fsync too few and only pieces audited, 23 of 100 seeds fail the audit. With a sender that ends files 8 s early, 2 of 600 fail.
Of 3,000 fresh seeds, none failed a stricter check. Two failed others, as they did before the change.

## Not covered

- Separate machines, delays between zones, and loss of power: a killed process keeps its unsynced writes, so only the simulator tests the fsync.
- A hostile client on `wss`, and one against a suspension, a leaving or a cancellation. Commands show only what the library passes on. For a phone that is connected at the commit, they prove a leak only of what was sent after it.
- Payload keys on disks, and erasure after 15 minutes. The search is for plaintext, raw, in hexadecimal and in base64.
- Restores of the authority, rotations of keys, seized nodes, quarantine, lapsing grants, rosters, drains, full disks, upgrades and older phones. Only `chaos` has wrong clocks, damaged disks and restored phones.
- How much sooner urgent mail comes, wakes, the web app, the bindings, the gateway's event stream, TLS on the HTTP APIs, and their limits.
- Most cancellations end as *maybe* or *too late* once relays have restarted, so few answers of *cancelled* are judged.

## A chaos run that failed

It had seed 47623240, at `6977b86b`. The machine was overloaded, and the driver began some sends over 30 s late. All three rows have [since been traced](starved-driver.md).

| checker | finding | what the history shows |
| --- | --- | --- |
| Both: P1 and P5 in the first, P5 in the second | One of 1,742,533 accepted bundles was called *expired* too soon | The notice came 4.28 s before its expiry, where 4 s are allowed. It was never delivered, and its sender heard *unknown* |
| The second: P3 | 13 bundles reached their application after their expiry | The three that we read had been handed over 5 to 23 s before it. Neither checker found a late handover |
| Both: progress | One phone did not settle within 180 s | It was *caught up*, with nothing unanswered. So it probably waited for a file, as in the known stall on a standing link |

P2, P4, P6 and P7 held.
