# Faults found in 0.1.0

Each row was seen on a running cluster of release 0.1.0, or by reading it. The test failed before the fix. Run one with
`./test NAME`.

## A. Ways round the gate

| row | fault | test | fix |
| --- | --- | --- | --- |
| A7 | A lapsed grant took headers of any validity and chunks, and let notices out | `a_lapsed_grant_takes_no_header_and_no_chunk_and_leaves_no_gap`, `admission::` | One admission check for every write, and notices need the grant. Sibling: a suspended edge took bundles. See [disk-shares.md](disk-shares.md) |

## B. One party takes everybody's share

| row | fault | test | fix |
| --- | --- | --- | --- |
| B1 | Strangers kept their links, and the leader their greetings, for ever | `strangers_that_greet_and_fall_silent_are_few_and_soon_gone`; `net`'s `links` tests | Only `Network::trust` lifts the deadline, and all strangers share one budget. See [strangers](strangers.md) |
| B3 | One phone's videos filled the disks; nothing named it, or freed the space | `one_phones_videos_stop_no_order_and_their_quarantine_can_be_discarded`, `a_senders_share_follows_the_smallest_real_disk` | A share for each sender on each custodian, a reserve, the largest in `status`, and `quarantine discard`. See [disk-shares.md](disk-shares.md) |
| B4 | An endless header grew a node, and an unfinished POST blocked scrapes | `an_endless_header_or_an_unfinished_post_holds_up_no_scrape` | One bounded server, `crates/http`, for metrics and the console |
| B5 | A silent IPv6 address hid a working IPv4 one, with nothing in the log | `a_name_with_a_silent_ipv6_address_is_reached` (root), `a_relay_says_when_its_dials_keep_failing` | Addresses race as in RFC 8305; named nodes listen on `[::]`; failing dials are logged |
| B6 | The unit hid the boot id, silently; one user for both units; an invite on a `sudo` line | `hosts::` | No `ProcSubset` for the authority, and an error without a boot id; a user for each unit; `--invite -` |

## C. Losses and wrong answers

| row | fault | test | fix |
| --- | --- | --- | --- |
| C11 | Authority nodes confirmed changes into a deleted log | `vanishing_data::` | The writer checks its files around each write, and writes them again from memory. See [vanishing data](vanishing-data.md) |

## D. Overload and failures that cost minutes

| row | fault | test | fix |
| --- | --- | --- | --- |
| D5 | After a power cut of every machine, time stayed behind by the outage, and edges stalled | `after_every_machine_has_rebooted_the_time_is_right_with_no_operator`, and those in `authority/tests/logic/reboot.rs` | Relays tell their wall clocks, and a gap of up to an hour that both sets agree on is crossed at once ([authority-time.md](authority-time.md)) |

## E. What the operator is shown

| row | fault | test | fix |
| --- | --- | --- | --- |
