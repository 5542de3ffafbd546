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

## E. What the operator is shown

| row | fault | test | fix |
| --- | --- | --- | --- |
