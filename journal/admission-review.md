# Review of what admits a signature, a key or a byte

A model that had written none of this code read it, asking of each path: who can reach it, what is checked first, and what is left
once that party is no longer trusted. Each test below was seen to fail with its fix taken out.

| part | paths read |
| --- | --- |
| wire, gate, net, sys | Key ring, signature checks, leases, the revocation list, the release check; TLS verifiers, the strangers' budget; the VFS |
| relay | Leases, feed, recall; Hello, Join, receipts; admission of envelopes and chunks, forwarding, copies, merges, peer links, shares |
| authority | The hearing, feeds, clearances; operators' sessions and keys; rotation, write-off, grants, replacement, release, discard; the clock |
| authority-node | Who may call Raft, its server, node replacement, backup, `retired.toml` |
| device | Enrolment, Welcome, cards and grants, opening parcels, receipts, room, routing, opening the store |
| operator, console | The profile, finding the leader, signed reports; the guard, sessions and API; the HTTP server |

Not read: the record formats of the relay's store and the Raft log, the reactor's socket code, the relay's logbooks, the issuing of
device and relay invites, and the console's scripts.

## Found and fixed

| finding | test |
| --- | --- |
| Commands went to the first listed node that claimed to lead. A replaced one could take a new signing key, and say *committed* | `a_replaced_node_that_says_it_leads_is_not_believed_against_the_others` |
| A rotation signed anew what a rolled-back authority had believed under a retired key | `a_log_that_believed_a_retired_key_gets_no_new_key_until_it_is_restored_again` |
| Phones could not tell a relay of a retirement | `a_relay_that_hears_only_an_impostor_learns_of_the_retirement_from_a_device` |
| A session outlived its forged card | `a_session_that_began_with_a_forged_card_ends_with_its_key` |
| A planted card collected until the genuine one came again | `a_planted_card_collects_nothing_while_the_genuine_one_is_on_its_way` |
| A relay passed planted papers on, so informed phones left it | `a_planted_paper_is_not_passed_on_to_devices` |
| On a phone, planted papers stayed for good | `what_a_leaked_key_had_planted_ends_with_that_key_and_relays_are_told` |
| `through` is unsigned, so a seized relay could hide papers for good | `the_directory_is_fetched_again_once_a_relay_that_was_used_is_revoked` |
| Placements, adopted bulletins and recoveries were unaudited | `the_planners_placements_and_a_recovery_are_in_the_audit` |
| `revocation verify` refused a report under an earlier, unretired key | `a_report_under_an_earlier_key_that_is_not_retired_needs_no_confirmation` |
| `grant sync` purged a quarantine | `a_sync_closes_a_revoked_phones_edge_and_keeps_its_quarantine`; the model |
| `device replace` revoked whichever phone had the name by then | `a_confirmed_replacement_revokes_only_the_phone_that_was_shown` |
| Interleaved uploads past 256 MiB all stalled | `uploads_that_take_turns_past_the_limit_all_finish` |
| The VFS zeroed the target of a link in a log's place | `a_link_in_the_place_of_a_log_is_removed_and_its_target_left_alone` |
| Repeated Joins filled the log | `a_join_that_changes_nothing_is_not_logged` |
| Clocks that booted with their shutdown's time were ignored once set | `wall_clocks_that_all_missed_the_outage_raise_the_late_bound_once_they_are_set` |

The first fix began by counting "I know no leader" as a denial. That locked out a client whose list held two replaced nodes that ran
on, as a test on real processes showed. Such answers now deny for 5 s, longer than an election.

No memory fault was found in the `unsafe` VFS. Its structs are `repr(C)` with SQLite's first, and a file's methods lie past the inner
`szOsFile`, aligned, and are installed only after an open has succeeded.

## Left as it is

- A relay that nobody tells of a retirement: see [retired keys](retired-keys.md#what-a-retirement-cannot-reach).
- An operator whose list holds a stolen node believes it if no other listed node answers, or none knows a leader for 5 s.
- Relays check no signature on peers' receipts, so a seized relay can make them delete bundles. Senders verify, and are not deceived.
- A phone remembers twelve relays. A seized one that pushes itself off that list causes no new fetch.
- Checkpoints, commits, testimony, clearances and abandoned imports are not audited.

## The tests of rows A1 to B6

The real-process tests that [faults](faults.md) names were read against their rows (B5's address race and B6's units only by name).
A1's leak and A2's forged resumption are shown on the logic alone. A4's test checks the device's state, not that it collects nothing.
B2's measures no memory. A8's and B5's need root, and were not run.
