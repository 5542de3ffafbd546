# Budgets, keys and standbys in the simulator

**The problem.** About 60 bugs of the sender involved a byte budget, an idempotency key or a standby. People's scripts found them all,
since the simulator's phones stayed connected, sent without keys and never took over. The sender was about to be rewritten with no net under those parts.

## Choices

- **They are kinds of fault,** so each is in about a quarter of the seeds, meets every other fault, and can be picked with `--with`.
- **Bytes are counted on the wire,** not by the device's own counter, which would agree with itself. A metered phone stays metered until
  it has settled. That is the check of progress: no rule says what one call must move, but a livelock never ends.
- **A standby is a restore that the application knows of.** The checker already allowed for branches, so only a `repeated` line is new.
  Putting a repeat into the tree of ancestors was dropped on paper: it would owe notices for bundles that died with the primary.
  It stands outside the lines, and order is judged by time and the `late` mark.
- **A lost report needed no new check.** The server stops reading before it dies, and P1 then demands what it never recorded.
- **The fleet's phones** can have the SQLite store (`--sqlite`), and the tests play `smoke` so. The simulator's stay in memory.

## Planted bugs

Each was run on the seeds from 0 that draw its fault, until three had failed. Seeds that were under way still count.

| planted in the device | caught as | failed, of seeds run |
| --- | --- | --- |
| The relay's credit has no limit | budget | 3 of 92 |
| Every upload counts as paid for | budget | 2 of 436 |
| No frame may pass the budget | never settles, or delayed | 5 of 30 |
| A sync is done before its verdict | budget | 5 of 12 |
| The key of a send is ignored | keys | 3 of 17 |
| A key is good for other recipients | keys | 4 of 22 |
| A server signs before its application confirms | P1 | 3 of 110 |
| A recipient takes a repeat for new | P5 | 5 of 19 |
| A repeat behind newer mail is not marked | P5 | 3 of 71, against 3 of 411 without it |
| A ticketed order is *cancelled* without the custodians' word | cancellations | 3 of 62 |
| *Maybe* is said before the block is stored | cancellations | 4 of 69 |
| A cancellation stays pending | never settles | 6 of 14 |

The second is the weak one. Few seeds have a long outbox on a metered phone, and one chunk too many is allowed.

## What the first 30,000 seeds found

| how often | what | remedy |
| --- | --- | --- |
| 1 in 1,000 with a budget | A call that its first relay turned away paid for two handshakes, and the page allowed one | The page was wrong: it also promises that any budget moves something |
| The same | A chunk was on its way down a link that the phone left, and came again on the next | The page says that such bytes cannot be counted. Charging the link's whole credit would end most calls at their first change of relay |
| 1 in 3,000 | After the verdict, live mail and an upload each passed the budget by a chunk | The device takes its credit back, and crosses only after the pong. That costs a round trip when a budgeted call still has outbox work at its verdict. Having the relay stop at the verdict costs none, but needs a new field, and misses *delayed* verdicts |
| The same | Each call began the round of receipts anew and spent its 2-byte budget on it, so an ended edge never had its answer | For the sender's rewrite |
| 1 in 2,000 | A rival link got credit beside the serving one, and both sent a chunk | The same |
| The same | A timed greeting went out after the budget was spent | The same |
| 1 in 200 with a standby | A repeat came unmarked behind a newer bundle, which the standby had queued between two reboots and so signed with an early time | The same |
| Once | A repeat was delivered after a notice had called it cancelled, on another branch | The same |

The same batches showed that a backup of the authority can hold a brake for a revocation that was committed after it. Deliveries
then stay closed, and `status` says why. The simulated operator now does what it advises.
