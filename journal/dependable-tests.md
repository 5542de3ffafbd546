# Making the tests dependable

## The problem

One test in about 350 failed on a fast idle machine, after many passes on a busy one. Every test with real processes was
then read for races, and the suite was run again and again at load averages of 60 to 150 on 32 cores, while the code kept
changing. No failure was answered with a retry or a longer wait.

## Failures that were seen

| test | how often | cause | remedy |
| --- | --- | --- | --- |
| `a_revocation_gets_past_a_frozen_leader` | Once | The kernel gives SIGSTOP to one thread, and the others run until that one gets a core. The "frozen" leader answered one more request | A pause returns once `/proc` shows no thread awake |
| `a_replacement_that_is_not_running_changes_nothing` | Twice in 7 runs; then never in 40 | The product. When the deadline cut the last repeat of a request short, "the leader is silent" replaced the leader's reason | The reason is kept |
| `a_new_phone_takes_over_the_name_and_its_grants` | Once | The product. A send within the time bounds' width of a replacement was given up. Slow machines hid it | See [regrants.md](regrants.md) |
| `a_power_cut_on_every_node_loses_no_bundle_and_no_revocation` | Always, after one commit | The test gave the authority three empty data folders, which had just come to mean a wiped network | It moves the first data |

I took the last for a rare race, and started 1,500 clusters without seeing it, on a program from before that commit.
The tests that need root are left out of `./test`, which is how the commit got in.

## Races found by reading

| where | race | remedy |
| --- | --- | --- |
| Four test files | A port was found by binding port 0 and letting go. Any outgoing connection could take it | `reserve_address`, below the kernel's range |
| A node's snapshot | The copy began 20 ms after SIGSTOP, stopped or not | It waits for every thread, also those in a write |
| The damaged authority log | A cut that fell between two records left a sound older log, with nothing to report | The cut is always inside a record |
| Bytes that wait past their expiry | With a wider margin, the relay could fence before the test froze it, and the test would pass without the timer | It is frozen a second earlier |

## Before 0.5.0

| test | how often | cause | remedy |
| --- | --- | --- | --- |
| The app's *she sees how far her file has got* | 10 of 24, then 0 of 18 | It took the first line of `recv --save`. Being caught up waits for no file, so that line can come first. I first suspected what a fresh machine lacks | It checks all other lines |
| `any_two_custodians_wake_a_phone` | 7 of 40, then 0 of 40 | It killed a relay that alone had the phone's receipt, so the others kept their five minutes of quiet | At first it waited until the receipt had spread. Now [the relays end that quiet](waking.md#a-receipt-that-dies-with-its-relay) |
| `test_no_relay_keeps_a_void_placement…` | Once | north-0 shared no partition with south-1, the relay to be drained | It drains a relay that does share one |
| `test_status_counts_on_no_hung_disk…` | Once | By reading: a dial has rivals after 50 ms, and if west serves the phone, north never reads | The path to west is cut for that call |
| `test_all_of_an_edges_receipts…` | Once | A call brings two receipts, or one, as its timing has it. 250 took 129 to 133 calls in four runs, and 150 were allowed | It allows a call for each, and now bounds all their bytes too |
| `oversized_longest_and_unopenable…` | Once, beside builds | A relay said `no_second_zone`, as it does while both peers are 300 ms late. That is not final, but the test's own sender did not repeat | It repeats, as for *busy* |
| The admin API under schemathesis | Once | The document demanded `rows` of a 404 that reaches no operation | The document is mended. Eight fresh seeds for each API then passed, and CI keeps to one |
| `a_minute_without_the_authority…`, `a_zone_that_returns…` | Once each, with no log | Not found: 3 and 9 runs under load passed. The first does fail in its set-up if two copies run in one checkout, since its folder is named after it | None |

CI had races of its own. Cargo gives `postern` other features when it also builds a test or an example, so stages that each ran
cargo swapped `target/debug/postern` under running tests. Others shared apt, micromamba and the Python environment without a lock.
Now all Rust is built first, `postern` only once, and the tests after it. We first ran them all side by side, with those in simulated time at a lower priority. That passed twice, but a third run, of 851 s, failed five tests, with stale checkpoints and a leader in term 8. We took that for starvation, so the stages take turns again, and miss the aim of 15 minutes.
That is meant to cost no steadiness, since tests with real leases mostly wait. On 32 cores that other work shared, at loads of up to 200,
a cold build took 395 s and the tests 672 s, where the Rust tests and the scenes had taken 473 s and 630 s in turn.
Scenes are not sorted by length: only two take over 90 s.

## What still depends on the machine

Leases, elections and the dead-man timer run on real time. A node that gets no core for seconds is, rightly, deposed or
killed, and the tests that demand no election or no restart would then fail. None did in these runs, nor in one on two
of those busy cores, which took 26 minutes.

## Two limits that had been raised

- The patience of the tests in `changes/` went from 240 to 420 s in a commit about a benchmark that shares their scene. No
  test needed it: the longest takes 71 s on two busy cores. They have 240 s again, and the benchmark its own limit.
- The planner's test allows 24 peers for one case, growing from 3 relays to 60, because the planner ends at 23. That is
  a missed goal and not a wrong test. See [placement.md](placement.md).

## Failure cases that were tested too weakly

| case | before | now |
| --- | --- | --- |
| A revoked recipient returns with its TLS ticket | It counted that relays issue none | It offers a ticket that a stand-in with the relay's key has honoured. The relay makes a full handshake and resends nothing |
| Two zones' disks fill | A byte budget | Also two ext4 file systems filled to the last block. The third copy is destroyed, and one relay restarts while full |
| Stalled readers and a flood | The flood ended before the others sent | It runs meanwhile. The waits are [measured](figures-of-0.1.0.md#when-others-misbehave-or-the-authority-is-out) |
| The authority is out at peak load | 500 bundles/s | Also measured at 5,000 |

The first outage at 5,000 failed: only about 1,900 a second were accepted, and the rest once the sends had ended. The devices had two
threads, which got under one core between them at a load of 120. With ten threads and a load of 55 to 80 it passed. The
relays used 0.4 cores in the failed run, so I blame the driver, but both things changed at once.

## Tests that changed after 0.1.0

A model that had written none of these changes compared each with its form in the release, or with its first form. *Follows* means that the behaviour changed on purpose.

| test | verdict | why |
| --- | --- | --- |
| The authority rig's `ask_as` | **Weaker; restored** | It repeated any request that was turned away, so no test noticed a leader that started afresh. Only the model's wait after a restore needs that |
| `queue_tests`: receipts | **Weaker; restored** | Version 1 receipts were no longer tried on queues with holes. Version 2's test is exact |
| The authority's report tests | **Weaker; restored** | The names of silent custodians were no longer checked. The test of boots' ages went with its rule |
| The Python `reports` check | **Weaker; mended** | It judges far more, but passed any report that was not vouched for. That now needs a fault. The excuse for what only a lost relay had follows |
| The simulator's `dates.rs` | **Tightened** | It excused the error of either bound in both directions. Now only the early bound's, in its own direction |
| The simulator's `reports.rs` | Follows | A count is no longer a position. In doubt it checks less than before, and the history checker covers the accepted bundles |
| `full_disks_refuse_bundles…` | Follows | No sender can fill a disk now. Every check stands, and `fence/full_disk.rs` still fills real ones |
| The gate's lapsed grant | Follows | Notices are held too. It checks three cases for one |
| The snapshot that rots | As strict | It keeps the file's date, or the new check for replaced files would repair it first |
| The flood | Stricter | It overlaps by construction, and checks refusals, handovers, kills and leases |
| The forgetful voter, `two_wiped_nodes…` | As strict | They wait for the probes that the sleep stood for |
| `authority_failures.rs` | Follows | Relays now give operators back, so the probe must be something that they cannot. Counts fell by the first operator |
| `a_revoked_relay_that_runs_on…` | As strict | It waits for handovers, where it slept. The checks are the same |
| The fence's gangs | Stricter | The sockets are seen to be backed up |
| The hoarders, and `links.rs` | Stricter | Also as trusted devices. The test of arrival times moved to the fleet with its code |
| The authority's clock | Follows | A short gap now needs no slewing. Clocks that went back, or differ, give no time at all, which `reboot.rs` tests |
| The simulator's `reboot_all` | New | It makes either set of clocks wrong, never both, which is what is promised |
| The rig's stand-in relay | As strict | It still verifies each revocation on arrival, and now feeds the real gate |
| The twin grant | Stricter | It keeps the old case, and adds the one in which no twin arises |
| `a_resumption_that_a_restore…` | Follows | The old story no longer empties the resumption, and has its own test |
| `a_wall_clock_does_not_prove…` | Follows | One reboot now allows a proof. The old answer is kept for two |
| `a_sender_hears_each_end_once` | New | It has not changed since it was added |
| The relays' testimony | Follows | Each of the three old stories is told again in clearances |
| `branches.rs`, `floods`, `restores` | Follows | No receipt is evicted, so each expects more: *delivered* for *unknown*, and every run's receipt |
| The three tests of marks | Follows | No relay refuses for a missing predecessor, and no sender marks. Reading an old mark has new tests |
| `histories.rs` | Stricter | Real relays, and order is judged. The pinned seeds meant something only under the old dice and the evictions. Expiry gained the relays' own 3 s margin |
| `merges` | Stricter | A receipt frees only its own run, so it sends that one, and buries it under 19 more |
| `sample.rs`, `round_trips` | As strict | The stored samples are unchanged. Both versions are tried |
| `planted::order_with_restored_devices` | Stricter | An order that passed now fails. Its excuse after a cut was the checkers' own narrowing |
| The two-minute rule after a restore | **Weaker; narrowed** | The waiver follows from the report's stated limit, but covered every edge after any restore. Now only edges that were in use by then, with a planted test. It still takes the report's word that it is in doubt |
| The checker's `given_up_at` | **Weaker; restored** | Any *unknown* excused a late bundle, and a planted test had been failing since. Now only once the bundle has expired |
| `two_zones_out_of_space…` | As strict as its first form | Taking the inodes first follows from the shares. A check from in between, that nothing is accepted later on, had gone. I put it back and it failed: it stood after a collection and a purge, which can free space. The 2 s watch before them stays |
| The browser's driver | **Racy; mended** | It found its port by binding port 0 and letting go. Now `reserve_address` |
| A bundle that is dated twice | Follows | Each envelope is now held to its own expiry, which is stricter than one date for both |
| `a_bundle_that_only_a_lost_relay_had…` | Follows | A run's first bundle waits for a peer, so the story uses the second. The assertions are the same |
| The fence's thieves | Stricter | They keep the watch, and then wait for a pong or a hang-up |
| `revoking.rs`, `a_sender_hears_each_end_once` | As strict | They wait for the time that each sleep stood for. No assertion changed |
| `damage_to_any_kind_of_file…` | Follows | It waits until every custodian is whole before it kills the peers, as a lone restarted one no longer releases |
| The model's `sync` | Follows | It suspends just the edges with a quarantine, by its own record of them |
| `vanishing_data.rs`, the forked history, the stand-in's feed link | As strict | They fail if relays had to give anything back, and compare adoptions under each leader. A real link also drops what was meant for it |
| The simulated operator | Follows | It applies two documented remedies, and restores again only when `status` says so. No check changed |
| `branches.rs`, `one_header_stands…` | Follows | The stories now show which counts are least counts. Three fell, where the bundles may be the other branch's. No delivery changed |
| The checker's shortfall | Stricter in one way, **looser in two** | A shortfall needs a notice that says *at least*. Its bound grew by what waited in the backup, and by the recipient's restores. No promise rests on that bound, and the docs state it |
| The checker's matching | As strict | Each gap still takes one unit of a notice in its window, or one of the same number of uncounted places. It has no test of its own |
| `an_edge_that_the_first_format_blocked…` | As strict | The second envelope is read from the store, and must also have its key |
| `full_disks_refuse_bundles…` | As strict | Smaller disks only make sure that they fill |
| `two_zones_out_of_space…` | As strict as its first form | The dropped line stood after a purge, which frees space |
| The model's `sync` and `settle` | Follows | Revoked rows are skipped, and must still open nothing. It waits for a relay's first feed, as a real relay does before it serves |
| The two tests of `--retire-older` | Follows | Each expects exactly one epoch more |
| The simulator's progress check | **Weaker; restored** | The outbox stopped listing ended bundles, so nobody missed their receipts. A sender that was never restored, and whose edges are all open, must now await none |
| Cancellations in the checker and in the audit of copies | Follows | A bundle is excused only once its sender has asked, or its notice has been handed over |
| The storm, with gathering off | Follows | It needs a saturated disk, and its demands are the same. No simulated storm has gathering on |
| The delay check's excuse for wide bounds | Follows, but **broad** | A bundle that ends between the bounds may neither go nor be given up. But it excuses the phone even if that bundle has long been collected |
| The simulator's scene `costs` | Stricter, but narrower | Three limits fell and one is new. It now plays only crowded relays, so nothing bounds a quiet one's costs |
| The device's `a_flipped_bit_in_a_rows_header…` | As strict | Blocks make 8 rows of 10. The same bits of every row are flipped |
| The device's `merging_a_batch_takes_no_room…` | Stricter | It checks that a batch was made. Values of 4,000 bytes no longer make one, so they have 3,800 |
