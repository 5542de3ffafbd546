# One diagnosis

**Problem.** In 0.1.0 `status` listed what was amiss relay by relay, and left the meaning to the reader. It said "All is well" with an
authority node dead. A new leader, who had heard nobody yet, reported twelve dead relays and advised a write-off for each. One zone down
and two zones down read the same, though the first stops nothing and the second stops accepting.

The alternatives below were argued, not built.

- **The leader judges, and everyone else prints.** `status`, the console and the alerts each had thresholds of their own, and so could
  disagree. Only the leader has the placement and every report. The price: with no leader there is no diagnosis, only a sentence on what that means.
- **The verdict is counted, partition by partition,** by the product's own rules: two custodians that store and reach each other accept, and two whole and
  fresh ones say *caught up*. A rule of thumb such as "one zone down is fine" is wrong as soon as a relay elsewhere is catching up. Spare
  failures come from the same count with each custodian left out in turn.
- **Unknown is an answer.** It is counted twice, with the unheard relays taken for dead and for well, and only what agrees is said. A fixed
  quiet time after an election would hide a real outage for that long, and still be too short on a slow day.
- **Peers tell a cut from a death.** Each report lists the peers that it misses. Silent, but missed by nobody: cut from the authority. Reporting, but missed
  by all: unreachable, and if the port that it reports is not the listed one, the next step is the exact `relay set-address`.
- **A cloned relay is two boots that take turns.** A restart also brings a second boot id, and one late report of the old process
  can follow it, so a boot must come back twice.
- **A cloned phone tells on itself.** A relay cannot tell a copy from a phone that crashed before it saved. The library knows when a reminder is ahead of
  its position. Once is a restore, and twice is a problem. A thief's own client need not say so, but the owner's phone still does.
- **A command is offered as the next step only if it is the least destructive one.** `write-off` is named only after "start it, and only if its disk is lost".

**Seen** in Chromium, once each, on 12 relays beside other work, in seconds from the fault:

| fault | "not known yet" from | the cause is named from | false alarms |
| --- | --- | --- | --- |
| The leader is killed | 2.0 | 2.0 | none |
| The leader is frozen | 3.3 | 3.3 | none |
| A relay is frozen | | 3.9 | none |
| The leader's whole zone is killed | 2.2 | 6.2 | none |

Until then the page still says "All is well".

**A wrong guess.** With the verdict right, the largest figure on the page still read "0 of 1,024" with one zone down, since the tile counted
partitions with three copies. It was true, and looked like an outage. It now counts those in service.

**Left.** The leader sees no fault between phones and relays. A relay whose disk is merely slow is not named until it is stale or behind.

## A restarted relay's last report

The test of damaged files once hung. It had restarted a relay, seen `status` call it connected and whole 0.2 s later, and killed the other two.
The connection was the new boot's, and the report the old one's. An operator who restarts one zone after another on "All is well" could do the same.
A Hello from another boot now drops the report.
