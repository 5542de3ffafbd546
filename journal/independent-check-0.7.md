# The independent check of 0.7.0

## The problem

0.7.0 adds features that the simulator does not draw, or that had run on real processes only one fault at a time. A model that wrote none of the product listed the promises, extended `conformance/`
to those that nothing checked under faults, and played the scenes that CI leaves out. It continues [the check of 0.5.0](independent-check-0.5.md), whose table has the trial's earlier checks.

```sh
POSTERN_BIN=target/release conformance/try-release NEW_FOLDER field office
POSTERN_BIN=target/release conformance/repeat
POSTERN_BIN=target/release regressions/run --heavy -m heavy -n 7
```

## The promises, and what checks them

The brief has five promises, which the manual numbers P1 to P6, and P7 is the manual's own. The simulator, the fleet's checker, `conformance/checker` and the trial each judge all seven.
[The tests' table](../crates/postern/tests/README.md) maps the further promises of earlier versions. These are the new ones. A check whose name is in the last column has a planted violation, which each run must catch.

| promise | checked before | on real processes, under faults and load, now |
| --- | --- | --- |
| A relay that is cut off takes a detour, and a carrier can only delay | The simulator; one fault in `smoke` | The storm `detours` and a story of `office`: carriers die, freeze and lose disks during an election |
| An heir takes new mail, and hands its seat back, with nothing lost | The model of survivors; the simulator | The storms `heir_hands_back`, `heir_outlives_both_survivors` and `long_troubles`, and two stories |
| A slow relay sends phones on, with nothing lost or repeated | The simulator; benchmarks | The storm `slow_relays_and_backlogs` and a story, each beside a zone that refills |
| Workers change no promise, and their number may change at a restart | The simulator; two tests of a frozen worker | Each start of a relay in the trial draws 1, 2, 4 or 8 |
| A kept request holds the mail of whom it names, before any delivery | The simulator; the operators' model; scenes | `kept_requests_hold`, for `revoke`, `device replace`, `suspend` and `device sync`. Only relays keep them, and all restart, one zone's empty |
| It holds nobody else's | The same | `kept_requests_spare_others` |
| A hub's leaving is whole once it is committed, whichever leader finishes it | The operators' model, with hubs of a few grants. **Nothing on real processes** | `a_hubs_leaving_is_whole`, with 34,000 grants, while leaders and the command are killed |
| Its return brings the held mail, and its new phone has every edge | The same | `a_hubs_edges_return`, `a_hubs_new_phone_has_every_edge` |
| Revocations pass between a hub's parts | A benchmark | `p2_revocation`, with a thief every 3 s. It does not time them |
| `--members all --talk leads` lets all write to the leads, and ends with a leaving | The operators' model. **Nothing under faults** | It is the only rule that permits the edges of `office` |
| An unattended sync spares servers, gives new missions a lead, cuts leavers off, and revokes them no sooner than asked | Generated months; one test of the commands. **Nothing under load** | `joiners_reach_the_lead`, `p2_leaving`, `leavers_are_revoked`, `revoked_is_true` |
| Each named consumer gets every event, also from a standby | One test. **Nothing while nodes fail** | `each_consumer_gets_all` |
| A sender hears *delivered* only once all have confirmed | The same | `receipts_wait_for_all_consumers` |
| A replaced value never comes and has no notice, and the last one comes | The simulator | `replaced_values_stay_behind`, `the_last_value_comes` |
| `resend` sends what could not be sent, once, with its files | The simulator; scenes | `resent_bundles_come_once`, `repeats_are_one` |
| The desk loses and repeats no report | One test that kills the desk, the gateway and relays | `the_desk_shows_each_report_once` |
| An accepted order outlasts a later `--members`, a return and a backup's repeat | The simulator; scenes | **Only in part:** `orders_reach_all` has faults, but no change of `--members` |

## Results

All runs had optimized programs, on one machine with 32 cores. Before `f541e9caa`, its load average was 110 to 300 and the check got two to five of the cores, so relays were often killed by their own timers.
The check was repeated at `f541e9caa`, at a load average of 60 to 110. Later commits, such as the fix of restore-1637, were not in those programs.

**No run that was judged lost, leaked, reordered or repeated a bundle.** One bundle was called expired 0.28 s sooner than the manual allowed.

| run | code | seed | result |
| --- | --- | --- | --- |
| `repeat`, with the 13 earlier storms and two incidents | `0e53486da` | 1006644563 | No promise broken |
| The five new storms, two relays a zone | `0e53486da` | 340193915, 1655392717 | No promise broken |
| The same | `0e53486da` | 378690591 | **Failed** both checkers: phone-1681, in one of 72,066 accepted bundles |
| The same with files, one relay a zone | `0e53486da` | 1525532466 | No promise broken |
| The same, three a zone | `691573c0a` | 77120452 | No promise broken |
| `office`, 19 minutes | `0e53486da` | 1392495967 | **Failed** one of 32 checks: one wait of 180 s for a clean status ran out, with `relay_overloaded`, `link_thin` and `revocation_pending`. The others held, on 320,000 deliveries and 103 thieves. Every plant was caught |
| `field`, 11 minutes | `0e53486da` | 476186000 | **Failed** by three faults of the recorder and the trial, which are below |
| `field`, 11 minutes, with those mended | `691573c0a` | 1681039179 | Passed all 29 checks, on 338,000 deliveries. Every plant was caught |
| `field`, 8 minutes | `f541e9caa` | 3513946967 | Passed all 29 checks, on 359,000 deliveries and 103 thieves. Every plant was caught |
| The five new storms, in four runs | `f541e9caa` | 301552971 | P1 to P7 held in all four. One run **failed** the second checker's `progress`, for two bundles: check-1690 |
| `office` | `f541e9caa` | 3513946967 | **Failed**, with no verdict: the trial was out of date, and crashed in its second story, as the findings explain |
| `office`, 9 minutes, with the trial mended | `f541e9caa` | 1739232317 | Passed all 32 checks |

One more `field` ended unjudged: on about a core, a zone's refill was not over in 180 s, and the trial crashed at a `status` that had timed out. Other runs were stopped early to free the cores.
Even in the run that passed at `691573c0a`, the driver was up to 37 s behind, and half of its accepts took over 4.7 s. So these runs say nothing about speed, and time P2 to P4 less sharply than a quiet machine would.

### Findings

| finding | outcome |
| --- | --- |
| A sender's doubt about the time and a relay's add up, to 4.28 s in that case | [phone-1681](bugs/phone-1681-a-validity-can-end-over-4-s-early.md). It is open. The promise and the checkers allow only 4 s |
| Starved relays on loopback made `status` advise more bandwidth | [truth-1682](bugs/truth-1682-a-starved-relay-looks-like-a-full-network.md). The message now names both causes |
| A restored sender gave up two bundles as `unknown`, on an edge that had been revoked and granted again without its knowledge | [check-1690](bugs/check-1690-a-doubted-bundle-ends-as-unknown.md). It is open. The second checker allows only `in_doubt` there |
| Since `949a1ab7e`, an unattended sync refuses a new mission unless it has `--new-mission`, which `office` did not pass | The trial's own fault, and `bb682ce1d` adds the option. The crash cut the record off with mail still on its way, so it cannot be judged: it shows thousands of bundles as not delivered, and 61 deliveries in its last 0.2 s whose sends had not been written yet. Expiry, order and P7 held as far as it goes |
| P7's exception is wider than it has to be | [Below](#is-p7s-exception-forced) |
| Four of 397,547 handovers seemed to come up to 0.35 s after their expiry | The recorder. Each sender had only slow answers, so the expiry that `send` returned was a guess, 2.3 to 2.7 s early, and the library dates such a bundle again. The driver took it for the signed one. All four came at least 2 s before the expiry that was asked for. The history does not hold the signed dates, so that cause is by reading. The driver now asks `dates_at_once` |
| The driver reported that a repair had timed out after 360 s, when 21 s had passed | It had overslept between two looks. Mended |
| `conformance/repeat` always exited with 1, since two of its checks had nothing to judge | Its workloads now have files. No workload can state a leaving, so it no longer demands a case for `missions` |
| A planted receipt could fall on a revoked phone, where it is no violation. A gateway's last minute could go on repeats that each wait a second | Both were the trial's own, and are mended |

### Wrong guesses

- The four late handovers first looked like a relay whose time was 2 s behind after every node had restarted. But the gateways' dates stayed within 0.3 s throughout, and only phones of the starved driver were off.
- The first trial seemed to show a leader that outlasted a cut of its zone. `nft` was not installed, so nothing had been cut. `try-release` now says so before it starts.

## The heavy scenes

Of 98, seven at a time at `0e53486da`, 79 passed, three open bugs failed as they must, one that is a race passed, and 15 failed.

| scenes | cause | then |
| --- | --- | --- |
| Two ways of restore-640 | The scene was out of date: `status` now shows a refused roster until it is dismissed | The scene dismisses it. All four ways pass, with the same assertions |
| Two of the app | The app of 0.6.0 was not built | Pass |
| Three that allow no relay to go stale while a large rule ends, and one with 24 relays | Short of CPU: relays went stale, or took detours | Pass, two at a time on ten cores |
| Two whose set-up has a deadline: custody-201 and custody-2 | The same. custody-201 failed a second time on the busy cores | Pass, on ten cores |
| phone-140, one of cancellations and one of a sender's share | The same: a `sync`, a set-up and a `status` ran out of time | Pass, two at a time on the busy cores |
| Two of custody-1, which upgrade a running 0.3.0 | That version was not built | **Not played** |

Shortage of CPU is inferred from those second runs, and from the timers' kills in the other runs of that time.

## Reading the relay's last changes

`62b26b7d..0e53486da` had no review. These parts were read for a loss, a leak or a false verdict, and none was found:

- Dismissals to a quicker custodian go through the fence, and name no mail.
- The table of restless replicas is looked at anew after every mutable borrow, so no merge can be forgotten for over a second. The new order of merges, and the longer rest of heirs, change only when a copy becomes whole, and no rule of `coverage.rs`.
- Handovers that are noted by the row are entered before the turn ends, also where rows overlap.
- The spares of detours and the hurried nonces change which path a lease takes, and not how its age is counted.

While phones wait, only one filling merge runs. By reading, one from a slow peer then holds up all others, which costs only time.

## Is P7's exception forced?

The manual says that phones are *delayed* if a custodian restarts within seconds of another's death.

**After a reboot it is forced.** Let A and B accept a bundle, and A die before its copy reaches C. B comes back on a disk from just before that bundle. No running machine then differs from one in a history without the bundle, so none may say *caught up*.
Only a third copy before each accept would close that, and then one slow zone would stop all sending.

**After a mere crash it is not.** The mark in the machine's memory shows that the disk has lost nothing. Only a run on another machine in between could make that false, and the authority could rule that out.
A scene shows the wait: the phone has its mail, and is still *delayed* after 40 s. Crashes include the kills by a relay's own timer, which are likeliest just when a neighbour's death has added load. It is now the open bug [custody-1680](bugs/custody-1680-a-crash-beside-a-death-delays-phones.md).

## Not covered

- Separate machines, distance, and loss of power. A killed process keeps its unsynced writes.
- The desk's orders, standby and logins under faults, and the web app.
- A restore of the authority amid a hub's parts or a kept request, and a change of `--members` under load.
- A hostile client against a kept request or a hub's leaving. Commands show only what the library passes on.
- The table of [which faults force a wait](../docs/relays.md#which-faults-force-a-wait). These checks judge answers, and not their times.
- `chaos` was not played in this round.
