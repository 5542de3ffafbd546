# http-1361: 14 reports did not come in one overloaded run (open)

**Seen** once in eight runs of `bench/gateway/reports`, with a build from before relays read a hub's link in every turn. See [the figures](../gateway-rate.md#at-full-size). That run's history was not kept, so nobody knows whether relays had accepted the reports.

**The benchmark can now tell.** After a minute with no report, it lists the missing ones by sender, as accepted, refused or unanswered. It then waits another minute, restarts the gateway, and says which of those brought them. A run that fails keeps its folders.

**It has not come back.** The stalls were a SIGSTOP of 0.3 to 6 s for a random process, about every 3 s: a relay, an authority node, the gateway or a part of the fleet.

| phones | cores | steps | stalls | reports | missing |
| --- | --- | --- | --- | --- | --- |
| 40,000 | 10 | 3 of 15 s, at 16,000 and 32,000 a second | no | 1,200,000 | 0 |
| 10,000 | 10 | 20 of 4 s, at 20,000 | yes | 1,600,000 | 0 |
| 40,000 | 10 | 5 of 15 s, at 16,000 | yes | 1,200,000 | 0 |
| 40,000 | 4 | 2 of 10 s, at 16,000. A third was cut short | no | 320,000 | 0 |

**The likeliest cause is a few phones that no relay had served.** On four cores, single phones waited up to 155 s for an acceptance while others were served, and the one that sends urgent reports waited 134 s. One relay turned callers away at its limit of open files there. That is [custody-1020](custody-1020-live-mail-waits-in-deep-overload.md). But no minute passed without any report, so this does not explain the first run.

**Read, with nothing found:** the ways in which the gateway's custodian can miss a third copy, each of which brings a merge, and a phone's pauses between dials and submits, which last 30 s at most on an open edge. The earlier build was not run again.
