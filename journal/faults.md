# Faults found in 0.1.0

Each row was seen on a running cluster of release 0.1.0, or by reading it. The test failed before the fix. Run one with
`./test NAME`.

## A. Ways round the gate

| row | fault | test | fix |
| --- | --- | --- | --- |

## B. One party takes everybody's share

| row | fault | test | fix |
| --- | --- | --- | --- |

## C. Losses and wrong answers

| row | fault | test | fix |
| --- | --- | --- | --- |

## D. Overload and failures that cost minutes

| row | fault | test | fix |
| --- | --- | --- | --- |
| D5 | After a power cut of every machine, time stayed behind by the outage, and edges stalled | `after_every_machine_has_rebooted_the_time_is_right_with_no_operator`, and those in `authority/tests/logic/reboot.rs` | Relays tell their wall clocks, and a gap of up to an hour that both sets agree on is crossed at once ([authority-time.md](authority-time.md)) |

## E. What the operator is shown

| row | fault | test | fix |
| --- | --- | --- | --- |
