# An excuse needs a cause that the product did not supply

**Problem.** A review of 0.6.0 found checks that asked the product whether it was to be excused. A product that sets the flag wrongly then passes. Seven older checks were still looser than they had been.

**Rule.** The simulator or the driver made the fault, so it records the cause. The product's word may be demanded as well, and never suffices.

## What changed

| check | it trusted | it now needs | planted mistake |
| --- | --- | --- | --- |
| `in_doubt` of a bundle that is too old | 613 in the expiry's milliseconds, or any restore | An `undatable` line. `greetings.rs` writes it after two reboots with no answer between, or slow answers | A phone that dates its bundles 8 s late: 50 of 56 seeds with wrong clocks fail |
| A shortened validity | The phone's `knows_time`, and then any reboot excused any amount | The same causes, and no more than they hide | The same |
| An order that met a stale relay | The two times in the relay's Welcome | The age of the relay's last nonce, by true time | Only in written histories |
| A report that leaves a bundle out | The report's own doubt. Or a lying thief, and any relay's loss | The bundle was never accepted, and each relay that handed it over has failed since. The thief's excuse is deleted: no recorder wrote both of its lines | Written histories, for both checkers |
| A phone that is delayed | Its own status, the relays' word on lease and room, and any repeated frame of a `sync` | Any wait for *caught up* counts. A relay's word counts only if it is true. Only new mail is progress | Relays that withhold mail and say that they are full: 6 of 15 seeds fail |
| Repair in a drill | 5 s for each MiB that any relay said it had | 5 s for each MiB that was copied to this one, and only while a new chunk comes each second | Relays that claim 8 MiB and are not whole for 24 s: 2 of 80 seeds fail |
| An order out of its turn | `late` or `maybe_late` | `late` | None |
| An orphaned file in the fleet | It was never waited for | It ends while its sender is online | A sender that ends no orphan: the fleet's test fails |

The plants were not run against the old checks. The Python checker also loses two excuses that the other had lost: a backup's `in_doubt` of a bundle that was read, and a leaving that shows as *cancelled*.

**Still the product's word.** A relay's *whole* decides whether it could serve, since the simulator has no model of a partition's copies. The end of each run demands that all are whole. A report's doubt after a restore needs both the restore and the word.
A rollback that orphans a file now shows in the fleet's store, since a sender that cannot notice one searches only daily.

## Wrong guesses

- We took any prompt answer for knowledge of the time, and 6 of the first 420 seeds failed. A phone whose wall clock was wrong believes only the answer to its own nonce, and only to its latest.
- We then trusted a clock whose error had not changed. One that is set to 1970 stands still.
- We dropped the report's excuse altogether, and 3 of 1,000 seeds failed. In the two that we read, the relay had lost power after handing over a bundle that was not yet accepted.

## What the seeds found

Neither of these came from a stricter check.

- **truth-980, fixed.** A phone's new link named its held receipts as kept, so the relay left those bundles out. The dying link then sent the receipts and deleted them. The sender heard *delivered* only after the phone's next link or bundle. A link now remembers the last that it has named of each run. Deleting them later would not do, since another process can take them too.
- **file-981, fixed.** In 4 of about 3,400 seeds, a sender's file stayed *accepted* for good. In the two that we read, the recipient had declined it before two zones had its slip, which freed the bundle's receipt. Relays then lost the file's receipt, and the recipient was restored, so nothing led it to the file. A delivered or declined file now still owes its slip. That costs the slip's round trip, and with one zone up the sender hears *delivered* as late as for any other file. Waiting for the file's receipt would have been worse, since only a later link confirms that.

## Bounds that cannot be put back

| test | asked for | measured | now |
| --- | --- | --- | --- |
| Looks at a record while sorting | 6 | 59,659 looks at 6,000 records, or 9.94. Each pass walks the index once, so fewer would need the picks of several sorts in memory | Under 10, as before |
| The app's log | 1.25 MiB | 1.65 MiB at most. With no rows at all, two files of twice the reserve and the garbage take 1.5 MiB | 1.5 MiB, 32 KiB and four times the rows. The closest step is 17 KiB below |
| `send --timeout 3s` behind a reader | 3 s | The manual gives a write 10 s more | 13 s, where it was 40 |
| Unhandled files | 45 MiB | The promise is half of the free disk, which the scene checks | Unchanged |

After two reboots, the scene now demands that the bundle is listed as unsent, and arrives when it is sent again.

A scene of an open bug must now fail, unless its mark says `race=True`. Only phone-700 does. Each of the others failed at its assertion in the one run that we played.

The five tests that once failed side by side remain [untraced](bugs/check-3-tests-that-failed-once.md), since their names were not kept. Three scenes still try their set-up up to three times, or are heavy in place of quick. None of those passes without its assertion.

## A second reading of the tests that changed for 0.7.0

We read every hunk that removes a line from a test, a checker or the simulator, up to the console's warnings. These were less strict, and are mended:

- The simulator took `maybe_late` where `late` is promised.
- A phone whose name a cut list had hit only had to be *not revoked*. It must be active again once the request is given up.

These demand less on purpose, and each has its reason in the journal: mail that a rebooted phone wrote for a replaced one comes back as `in_doubt` and no longer arrives; a receipt waits for two zones; old permissions in doubt are held and not removed; the bridge answers a first 403 with 404. The deleted tests of old programs all needed a release before 0.6.0 to talk.

These cover less, and stay so:

- phone-200's scene waits 65 s where it waited 30, so no scene shows the word within the first minute.
- The console's test of a held revocation reads `status` from the command, and no longer from the page.
- The operators' model gives no limited key a roster in seeds with holds.
- The harness passes `--move-by-name` and `--new-mission` to older scenes.
- About 70 tests of the old brake gave way to 30 of kept requests. We matched only their names.

## A second reading

The changes above, and those that the reviews of the same day made, were read by someone who had written none of them.

| change | verdict |
| --- | --- |
| `progress.rs`, `dates.rs`, `delays.rs`, the drills and the Python checker | Stricter |
| `reports.rs`: an omission needs a fault of the relay that handed the bundle over | Stricter |
| A backup may say `in_doubt` of an accepted bundle that has expired or been stopped | It accepts more, but only a true word: `in_doubt` of a bundle that came is still refused first |
| No notice is owed for an undatable bundle that a stolen sender was giving up | It accepts more. The simulator supplies both causes |
| No file is owed to a restored reader who has signed for its order's `not_member` | It accepts more, for that order alone |
| The fleet's rollback shows in the store if it orphans a file | **An easier workload.** An unseen rollback leaves the file *coming* for up to a day, and only the simulator now plays unseen rollbacks with files |
| The console's test allows a hold's number beside the one revocation | As strict |

Two scenes had begun to pass without their trigger once `mission set` asked before it ended edges, since they ignored its exit code. One control showed it. They now give consent.

## Seeds that failed afterwards

At `48be8f0d`, three of about 2,500 fresh seeds failed, and one had failed a little earlier. In each the product kept its promises, and the checker lacked a fact. All four pass with the checker alone changed.

| seed | what the checker said | what had happened | now |
| --- | --- | --- | --- |
| 112000592 | P2: a bundle was handed over after a restriction was kept | A wiped authority listed no relay, so the simulated operator left its request with nobody. The simulator counted "all of none" as kept | It needs one keeper at least |
| 112000953 | P5: a bundle came ahead of a valid order | A leaving had stopped the order, and later mail passed it, as the manual says. The sender's store was lost before it was told | An order that was never accepted leaves no gap if a leaving may have stopped it *and* its sender forgot it |
| 112001129 | P5: a bundle came unmarked behind a later one | It was marked `maybe_late`, which the history did not record | The mark counts, but only where the simulator saw that the sender could not date the bundle |
| 111006644 | A phone on a budget was delayed for 15 s | It was caught up on each call, and spent the rest on learning one expired bundle's end | A copy's end counts as progress on a budget, once |

The first seed also showed a real gap. The command replaced its saved list of relays with the wiped authority's empty one, so that a revocation in a following outage could be left with nobody. It now keeps the list that it has.

## The checks that changed after `0e53486da`

A model that wrote none of them read each. Only the operators' model was run.

| change | verdict |
| --- | --- |
| `8602b85cf`, `4e4d4e485`: the timer may kill a relay in a turn of 0.42 s | **An excuse,** for [custody-1760](bugs/custody-1760-a-stall-under-half-a-second-trips-the-timer.md). It is narrow: the simulator supplies the turn and the lease's age, and a new test holds the relay to 0.42 s |
| `bf7596b32`: an answer on a small disk is forgotten at a reboot | **An excuse,** for [phone-1761](bugs/phone-1761-a-full-disk-loses-the-time.md). It is wider than the bug, since it does not ask whether a write failed |
| `22b98cdc1`, `7af9fed2d`: no notice for what was too old or stopped, if its sender is restored or stolen | A true correction. Such a bundle was never accepted and had no position, and none was owed if its sender had been told. The simulator supplies both causes. Any later theft counts, however late |
| `c14db6e8c`: no snapshot on a leader | A true correction of the model of Raft. A winner can still catch up from one before it leads |
| `38388eb36`: a send is dated after its file is sealed | A true correction. The time is still taken before the bundle is queued, and sealing names no grant. That it explains the one report of P2 is likely, but not shown: [check-1762](bugs/check-1762-a-reported-leak-was-not-traced.md) |
| `efe3d8de3`: no guess is recorded as the signed expiry | A true correction. `dating.rs` leaves a bundle undated on just that condition. It is then held to the validity that was asked for, in both directions. Its `dated` line can still carry the guess, whose value no checker reads |
| `5ab490be5`: the wait for a repair outlasts an oversleep | As strict. The timeout is the same |
| `666dcba2e`: a scene dismisses a refused roster | As strict. That frees no phone, and the assertions are the same |
| `705580098`: `repeat` demands no case for `missions` | A true correction, since no workload could ever give one. A violation still fails. On real processes, only the trial judges leavings |
| `705580098`: the gateway's last minute has a second more for each unanswered order | As strict. The trial itself asks each repeat to wait a second, and the deadline is no assertion |
| `test_upgrade_under_load.py` has no alerts, and no files on three edges | New, so nothing is lost. But it leaves out the very case of check-1762 |
| The operators' model breaks commands off | Stricter, with three allowances. Two were too wide, as below. The third lets the operator finish a refused move, and is now a known issue |
| `model::month` always passes `--new-mission '*'` | An easier workload, which follows the fix of roster-1500. Half of its seeds now also demand that a job without it suspends a parked leaver |
| `5f9223fbb`: in the model, an unlisted name with a held explicit edge leaves too | Stricter, since the model had shared the leak. The limited key's wider reach in that commit needs a device with no mission, whose returns are all to the key's own |
| `d318d2ca0`: a backup may send the header of a superseded value | A true correction. It must come after the answer, from a copy that does not know it, and the value itself may still never come |
| `d318d2ca0`: a leaving's fence for a file whose piece was called blocked | **An excuse,** for [file-1603](bugs/file-1603-order-arrives-without-its-files.md), which is listed. It rests on the relay's word, and on any earlier leaving of either end, of whichever mission and however old. It has no test |

**Made strict again.** The audit's comparison had dropped a revocation's stand-in in every seed, and now does so only where commands are broken off. And any order could be skipped half way through a command that held it, such as a suspension. That now needs an end that is out of the mission in the model. Of the 200 seeds from 420001000, the same four fail as before.

### Promises that had been made to fit the product

| promise | forced? | now |
| --- | --- | --- |
| A bundle ends at most 4 s early | Each of the two errors is, and calling their sum *expired* is not | Put back. phone-1681 is open |
| Only two reboots with no connection between shorten a validity | The two reboots are. A full disk is not, since the time could be written in place | Put back. phone-1761 is open |
| A relay survives a stall of 0.5 s | Some limit is. The tick of 50 ms is not | Put back. custody-1760 is open |
| P7 allows *delayed* after a restart beside a death | Only after a reboot | Narrowed to that. custody-1680 is open |

Each promise names the bug that breaks it, so that nobody relies on the figure unwarned. What is forced is in [the limits](../docs/limits.md#what-cannot-be-fixed).
