# A restriction that nobody serves is kept whole, and only holds mail

## The problem

A phone that was revoked while no leader answered collected its mail 2 s after the nodes started (restore-940). Only a leader could set a [mark](marks-that-travel.md).
A mark also had too little of its request. So it stopped everyone's mail, and guessed at who might ask and at what a repeat was. Each guess had bugs, and the fixes of those had more.

## The design

- **The command signs the request, and leaves it with whoever answers.** Nodes read it. Relays get it sealed to a key that every node derives from the genesis, so no rotation or restore loses that.
- **The leader gathers.** It fetches from the other nodes as its reign begins, and relays list what they keep in the messages that they send anyway. An ordinary election has no further round trip to a relay. Only once all leases have lapsed does it wait up to 3 s for relays that it does not need.
- **The request's own handler says whom it hits,** in a dry run with the asker's key. So roles, scopes, guards and rosters need no second reading.
- **The hold is a suspension** whose cause is the request. Relays, restores, reports and `--issued-by` know those already. It ends when the same dry run finds nobody left, whichever command did the work.
- **It is an `Operation`:** who asked, what, how far it has got, and its result. An ended one leaves a card, so that a late copy holds nothing.
- **A restore waits for a person.** Nothing else can cover a request that nobody kept.

## Options that lost

| option | why not |
| --- | --- |
| Carry the request out | 0.4.0 did. A backup then revoked the name's next phone, and a revocation cannot be undone |
| Close after every outage | An election would need a person |
| Let relays hold the mail themselves | They would have to learn names, and cannot judge a roster or a key's scope |
| Wait for every relay after an outage | One zone that is down would stop all mail. The cost is restore-941 |
| Resolve a mark of 0.6.0 by its names | That keeps the guesses. It closes everything, once |

## Wrong guesses

- That a request's end could be read from its id. A repeat by another command, or a newer roster, has another. So the leader looks at what is left to lose.
- That an unknown name should always close everything. A slip during a two-second election would then stop the network. It does so only after an outage.
- That a narrowed rule holds only the edges that it ends. An explicit grant beside the rule may carry the mission's orders, so it is held too.

## Costs

A hold and its end each take a revocation's number. Relays now accept operators' connections, and ration keys that they do not know. Every restore has one more step.

The code has not shrunk: the product's sources gain about 3,100 lines and lose 2,200. What is new is the way to relays, the rations and the dry runs.

From the kill of a leader until `status` is ready, the median of 11 elections was 2.03 s, and 1.99 s on 0.6.0. That was on one busy machine, with a development build against a release build.
If the simulator's operator leaves the request with nobody, the checker finds a leak in 4 of 47 seeds that have this fault.

## Review

Someone who had not written this tried to break it. Each finding has a test that failed first.

- **A relay that came back got its lease before its request was weighed** (restore-995). Only the opening of a reign waited. If the nodes ran on out of everyone's reach, or one zone was cut off, the lease came 6 ms ahead of the hold, and a phone that waited at the relay collected. Such a relay now waits until what it lists is weighed. Once every lease has lapsed, all wait for each other's lists, and up to 3 s for missing relays, as after an outage. To begin a new reign instead would have been shorter, but a leader without relays could then log no revocation. Links that have a lease never wait, so no key can stop renewals with a stream of requests.
- **A kept roster with one bad cell held nobody** (restore-996), though a served one suspends its sure leavers. It now goes on as that very request, with the same guard.
- **A hold did not grow** (restore-997). Whoever joined a mission while a leaving was held up could send orders to the leaver. The leader now looks again when a grant is made, too, and asks only the mover's end of an edge to be older than the request. Relays hear of the new edge only behind its hold (restore-999).
- **Relays kept 8 MiB at a time for a revoked key** (restore-998), which the leader then fetched over the lease link. They have its revocation, and now refuse it.

The simulator's fault now also puts a running authority out of the relays' reach. That failed 4 of 816 seeds at first, through the simulator's own mistake: the end of the trouble had mended the cut and repeated the request, and the hold was recorded only afterwards, so nothing ended it.

These held: no name on a relay's disk once the hold is there too; a new phone at an edge's other end; the admin API's next request on the same connection.
A command of 0.6.0 holds nothing against these nodes, and its answer says so.
Two sentences of the manual claimed too much, about a clock that is ahead and about a key that ends before its request is heard. Both now say what happens.
