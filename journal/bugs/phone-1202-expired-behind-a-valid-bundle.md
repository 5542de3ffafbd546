# phone-1202: expired bundles behind a valid one each send a header

**Open.** See [the options](../latest-value.md#expiring). `bench/urgent/run --scenes mixed` times it.

**It is bound by bytes, and not by round trips.** With a round trip of 200 ms, 1,440 expired positions held an SOS up for 280 s at 20 kbit/s, and for 22 s at 200 kbit/s, in one run. So no pipelining helps, and only fewer headers would.

**Why this release cannot end it.** The SOS may not pass them, since an edge keeps its order. A recipient on 0.6.0 passes a position only on its header, or on a later header whose horizon has passed. A horizon covers all ancestors, so it cannot pass while the first bundle is valid, and a lower one would let the recipient skip that bundle. Dropping the positions would lose the count that the recipient is promised. A header for one run alone needs recipients that say what they read.

**The true answer.** Each bundle that expires on a phone behind a valid one to the same recipient costs a few hundred bytes, ahead of anything urgent. Send such reports with `--latest`, as the app does.
