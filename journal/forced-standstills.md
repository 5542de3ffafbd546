# Standstills that a promise forces

Each of these has a quick mend that changes a promise. None was made. Only custody-215 was run; the rest is reasoned.

## One dead relay after a power cut (restore-216)

The proposal was to have most relays and *k* more save each commit, and to open without *k* of them. But P2 loses a committed revocation only if *all* its savers are rolled back.
Take one whose savers are rolled back with the nodes, but for the relay that is now dead. Every running machine then holds what it would after a plain power cut. So no rule may open without that relay, whatever *k* is.

To strike a long-silent relay from the savers beforehand does not help either. It may have come back and saved a revocation, and the rollback loses the record of its return too.

## A dead custodian beside a lost disk (custody-80)

[Its file](bugs/custody-80-new-mail-waits-for-a-dead-relay.md) has two histories that no running machine can tell apart, in one of which P5 forbids the delivery. To deliver and mark the missing bundle `late` would add a case to that promise.

## Accepting needs the time (phone-760, phone-761)

An expiry is signed for good, and P3 allows it to be 4 s early and never late. Five minutes into an outage, relays' bounds are 6 s wide, since clocks may be 1% off. The earliest date shortens a validity by more than P3 allows, and any later one may lengthen it.
The phone's wall clock could choose within the bounds, but P3 says that none lengthens a validity.

A bundle that is accepted undated, and dated by its custodians later, is not ruled out by this. It would take a new envelope, and is not built. Nobody can collect during the outage, so the cost today is that the sender must connect once more.

## A crawling disk with a zone down (custody-215)

In the traced seed the planner moved the slow relay's partitions after 27 s. But with two relays a zone it is the fourth of six, and had not saved that placement 55 s later. A move that half of the relays have saved can be lost in a restore, so it may not count.
With three a zone the same scene has no wait over 0.4 s, and a test now holds that. A store that put the placement ahead of its queued bundles would shorten the wait, and is not built.

## A starved host (custody-210)

This one is not forced. It has no script, and nothing here reproduces it, so it stays open as it was.
