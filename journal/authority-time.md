# Authority time

## Problem

Any wall clock may be wrong by a day. Too late a time deletes valid bundles, and too early a time releases expired ones.
Monotonic clocks are good to 1%, but none of the authority's spans its own outage.

## Choice

One number with a slew rate and a "deletion suspended" flag was the starting design. We keep only the two bounds, which widen by
the drift allowance. No flag is needed, as the early bound stays true. The question is what may draw the bounds in again.

| Rule | Result |
| --- | --- |
| Wall clocks between the bounds are believed, with a step of the early bound of an hour at most | Closes any gap at once. But with every readable clock ahead while the bounds were wide, bundles expired 2 to 34 s early, in four seeds of 250,000 |
| Wall clocks pull the early bound by at most 4% of the time passed | After a leader's freeze the early bound stayed 90 s behind for most of an hour. Dropped |
| **Wall clocks only pick a rate within the drift allowance, and monotonic clocks close the gaps** | Chosen. No failure in 10,000 fresh seeds, nor in 4,302 more that drew both clock faults; 3 of a later 10,000 failed, each with a sender that was restored many times. That is too few to show so rare a fault gone: the direct tests in `clock/tests.rs` do that |

The second rule failed because a new leader threw away what it knew. Its own monotonic clock had run right through the
freeze. Now every node keeps the leader's bounds, from the probe that it sends each second anyway, whose round trip bounds
their age. It also notes them in a file with the kernel's boot id, which spans a restart of the process. A new leader
raises the early one to the median of the relays'; the median, so that one seized relay cannot expire everything.

Each bound has a *tether*: where it was when it last agreed with the wall clocks. It may be drawn in as far as a clock 1% fast
(or slow) would have come from there. A plain rate limit would take an hour to undo an hour's widening after the clocks are
mended; the tether undoes it at once, and gives wrong clocks nothing more. It is renewed at each agreement, so a month of
good behaviour earns no credit. The two bounds have one each, or a lagging early bound would earn credit for the late one.

Steadily wrong clocks still win in the end, at 1%. No rule can prevent that: they look exactly like a monotonic clock that drifts.

If every machine rebooted, nothing proves how long that took. The late bound jumps to the wall clocks, and follows them
upwards until the bounds have closed, which covers clocks that boot in the past and are then set. The early bound does not
jump. The price is that a power cut of the whole network now wants `confirm-time`. Without it, an edge on which something expires
undelivered waits for up to the length of the outage, and that shrinks by only 1 s in 100. We prefer that to deleting on a guess.

Validities count from the early bound. Counted from the late one, a grant issued while that was 18 hours ahead lasted 18 hours too long.

## After every machine has rebooted

The price above proved too high. Every machine lost power for 45 s under load: the early bound stayed 47 s behind, edges stalled
behind bundles that ended between the bounds, reconnect p99 was 33 s, and four valid bundles expired behind them with their recipient
online. The same rule also leaked: the late bound rested on the authority's wall clocks alone, so two of them behind released expired bundles.

| Rule | Verdict |
| --- | --- |
| Believe the authority's clocks for short gaps | Three machines often share one time source. It would delete on that one source's word |
| Take the late bound from the later set, the early one from the earlier set, and always serve | Safe against either set alone, but a set that is a day ahead stalls every edge while `status` shows fresh relays, and checkpoint numbers and invites follow the late bound. Not built |
| Sign nothing until both sets agree on at most an hour, or an operator confirms | Simplest, but a development cluster that is started again the next day would never be ready |
| **Sign nothing until both sets agree. Cross up to an hour at once; after more, raise only the late bound** | Chosen |

A relay's reading rides on its Hello, which it repeats every 2.5 s while the leader is silent, so mended clocks are noticed with no
new message. The bounds cover every clock that was counted, so they hold the truth if either set is right.

The first simulator fault for this skewed one set at each reboot, and failed 4 of 5,534 seeds. In each, two reboots had overlapped and left
both sets wrong within 4 s of each other (for instance +41.2 s and +43.0 s), which is the one case that the rule gives up. With that
overlap ruled out, the same range of seeds had no failure.

## Wrong guesses

**"A Hello is at most 3 s old, because a relay drops a silent link."** The simulator froze a leader during its hearing. It
woke, read Hellos that had waited 16 s in its sockets, and signed a late bound 13 s behind the truth. The correct wall clocks
were then outside the bounds, and so ignored, and expired bundles were released for 20 minutes. Now a Hello's age counts from the
start of the reign. Since no receiver can bound a message's age, there is a second guard: until the wall clocks have once agreed
with a new leader's bounds, those that are up to an hour ahead raise the late bound, and only that.

**"If the relays contradict the kept time, the node has missed an operator's step."** Or a Hello was 12 s on its way, and had set out
before the reign began. The leader dropped its own, right, time for it, and with no second wall clock read yet, signed a late bound 4 s
behind the truth. An expired bundle was released. A Hello now lowers no kept late bound, unless by more than any delay explains.
A leader that has kept no time no longer stops waiting for a second wall clock: it could commit nothing without that node anyway.

**"An operator who confirms a step knows that the clocks are right."** `confirm-time` adopted whatever the last readings said.
Run a few seconds after mending clocks that had been 40 hours ahead, it would have deleted every queued bundle. The request now
carries the operator's own clock, and the two must agree. That still let clocks 59 s ahead through, so the new bounds cover both.

**"Doubt is about the early bound."** In two seeds wrong clocks had pushed the early bound 2 and 4 s past the truth, with the late
one over 30 hours ahead. The mended clocks were then outside the bounds and ignored, but too near the early bound for a warning. No
operator was called, and devices stayed *delayed* to the end. The warning now goes by the farther bound.
A later seed had two readable clocks that were as far apart as the bounds, 13 hours, and `status` called that healthy. Half the bounds' own width counts too.

**"A log that has a time got it from somewhere sound."** A wiped authority that hears nobody takes the network for a new one, and a new
network's time is its nodes' wall clocks. When relays then turned up, the hearing was reopened, but that time had been logged and kept, and won
over the relays' wall clocks. A seed ended 13 hours ahead. Now a log's time counts only once some relay has had a lease under it.

## Signing only narrow time (0.3.0)

Fifteen of the simulator's first 66 bugs were time. In each, a reading of unknown age was believed, or bounds that were hours wide reached code that took the wrong end.
Seed 60116326 was one more: two wall clocks were 36 hours ahead for one second, 17 s after every machine had rebooted. The late bound followed them and never came back, and an edge
waited for good. The simulator's delay check had excused exactly that state.

Now every reading answers a question (`Reading`), the leader asks relays in place of believing their Hellos, and no checkpoint is wider than 2 s. A leader whose bounds outgrow that starts
its reign afresh, so "the time is unknown" is one state, inside the hearing, and every command of an open reign has narrow time. Tethers, footings and cautions are gone.

| Rule for wide bounds | Verdict |
| --- | --- |
| Narrow them only when both sets of wall clocks agree | The starting design. Nodes' clocks that jump would stop all deliveries after 90 s, and so would an authority outage of three minutes with relays that run no NTP. Both worked in 0.2.0 |
| Let the monotonic clock run free, and stop widening | Always serves, but P3 would rest on the real drift and not on the stated 1% |
| Let the nodes' clocks alone narrow them | That was bug 14 |
| **The truth is within the carried bounds, and within one of the two sets. Keep what either shows there** | Chosen. A set outside the bounds is proven wrong, so the other decides. With nothing to carry the time it is the old rule: both must agree |

Narrow bounds are still drawn in by the nodes' clocks alone. Covering the relays' too would let relays without NTP drift the bounds apart, at 50 ppm to 2 s in half a day. Relays are asked
only once the bounds pass 1 s, so a healthy network and an ordinary election send no new frame.

The prices: a gap of over an hour now stops deliveries until `confirm-time` (a local cluster confirms by itself), and clocks must agree to 2 s where 4 s used to do.

### The gate

A bundle in the last 2 s of its validity could be neither released nor given up, and everything behind it waited. It never will be released, so it now becomes a notice at once. The
4 s limit matters only under a lease that was read late. The checkers' allowance for an early expiry went from 2 s (2.9 s for releases) to 4 s. Their other uses of 2 s stayed.

### Phones

A phone called a lease fresh if it was within a minute of its own early bound, or if the relay showed a second, later one. A revoked relay has thousands of those.

| Proof that a relay is live | Verdict |
| --- | --- |
| The phone's nonce in every lease | Half a second or more on every reconnect |
| Compare with the phone's bounds | They allow 1% of drift: five minutes after a night |
| A second relay's word | Two seized relays defeat it, and a phone may reach only one |
| **Compare with the phone's plain count, and challenge only on disagreement** | Chosen. Free when the clocks agree. The relay's next nonce is a Merkle root over the waiting challenges, so the authority is not involved |

A doubted relay's frames are held and not judged by either clock: by the phone's, an operator's step back would expire valid bundles, and by the relay's, a replay would deliver expired ones.

Between two reboots with no contact, a wall clock that was set ahead and back looks exactly like a right one. Any rule errs in one of the two cases. We chose the one that keeps P3: the validity
counts from the last contact plus the time for which the phone has certainly run. A phone that was off for long, queues a short validity and reboots again now hears *expired*.

## What each fault of the clocks does, as of 0.5.0

| event | result |
| --- | --- |
| One machine's clock is wrong | It is outvoted |
| Most authority nodes' clocks jump | The relays' clocks keep the time. `status` reports `time_step` for a jump of 5 s or more |
| Most relays' clocks jump too | Deliveries stop about 90 s later, until either set of clocks is mended |
| The authority was down, but some machine kept running | Service returns at once. It waits only if the nodes' and the relays' clocks are over 2 s apart, and both are plausible: within 1% of the outage |
| Only a few relays kept running | Their time counts if the nodes' or most relays' clocks bear it out. Otherwise service waits for `confirm-time` |
| Every machine rebooted | Once every relay is heard, service returns by itself if the nodes' and most relays' clocks agree to within 2 s, on a gap of up to an hour. Otherwise service waits for `confirm-time` |

Machines may boot with the time of their shutdown and be set later. So for an hour after such a reboot, a jump forward on most nodes counts as another gap.
