# Waking phones

## The problem

A phone's system stops an application's sockets within minutes, so an order waited for the next scheduled sync.

## Who calls

| option | verdict |
| --- | --- |
| The custodian that accepts the bundle | Senders in three zones make three calls, and one that dies after accepting makes none |
| The first healthy custodian | A restart makes the second call again for every phone with mail. A relay that is up but cannot reach the endpoint is never made up for |
| **All three in turn, 5 s apart, and the first to get through tells the others** | Chosen. It costs one small frame to two peers for each call. An endpoint that takes over 4 s can get three calls |

## Where the token lives

On the device's card it would need the authority, and reach every device that has a grant to it. It is a note at the mailbox's custodians instead, which merges
and moves like the fence of a [cancelled bundle](cancelling.md), and outlasts restarts.

## The call

- RFC 8030 has the device name a whole URL. That would let any phone aim a relay at any host, so the operator gives the URL, and the token has an alphabet
  that means nothing in one. Even so, `%{token}` could spell `%2F`, and such a URL is refused.
- There is no queue between the relay's logic and the HTTP threads. With one, a call could wait behind a slow endpoint and go out after a revocation.
  The logic is asked for a call only when a thread is free.
- `ureq` was already in the tree for tests, blocks, and needs no runtime. It reads proxies from the environment and follows redirects unless told not to.
- Each thread has its own descriptor table, as the disk threads do, so that it cannot keep a killed relay's sockets open. So each needs its own agent.
- `TTL` is constant. The bundle's real validity would tell the endpoint something about it.

Nothing was measured: 16 threads and a 100 ms endpoint would allow 160 calls a second from each relay.

## Mail that needs a call though nothing arrives

The first design called only when a bundle or a receipt was kept. So a restart of all three custodians lost a call that was owed. And once a phone had had
its call, nothing told it that a resume, a renewal or a release had freed what the gate had held back. Five tests in `waking::` failed for these.

| option | verdict |
| --- | --- |
| Call for all waiting mail at each start | Every rolling upgrade would wake every phone with mail, three times |
| Call on each resume, release and renewal | Most renewals free nothing, and a mission's rule makes them daily |
| **A round of the mailboxes every 5 s, and a note of what the last call told of** | Chosen. An edge that was held in one round and is releasable in the next draws a call, whatever freed it. A boot's first look compares a digest of the mail with the note |

The round takes 64 mailboxes a step, and runs only with a `wake_url`. Its cost was not measured. The digest has each releasable edge's last position, so mail that
has partly expired may draw one needless call after a restart.

## Calls that fail

The first design took 404 and 410 for success, since no retry mends an ended subscription. But a wrong URL or a bridge that has lost its table answers 404 for
everyone, and then all looked well. And each phone backed off alone, to 15 minutes, so phones slept on long after an outage.

Read for this: the working group's last draft of RFC 8030 (an expired subscription is a 404; a 429 and its `Retry-After` speak of one push resource), and the
UnifiedPush specification for Android (a message has 1 to 4,096 bytes, encrypted by RFC 8291). We had claimed that UnifiedPush works directly. It needs a bridge,
since a body would need each phone's push keys at the relays.

| option | verdict |
| --- | --- |
| A short, fixed delay for each phone | 700 phones at each of 60 relays would send a dead endpoint 2,800 calls a second |
| Retry all when any call goes through | One dead token would be called again with every other phone's success |
| **One retry a second for the relay, and all the rest once a *retry* goes through** | Chosen. In a test of 500 phones and 300 s, under 820 calls failed, and all were woken within 3 s of the end |

A pause is a note, like the token, so it binds the other two custodians and outlasts a restart. A 503's pause also stops the one relay's other calls; each other
relay learns of it by one call of its own. When a new token voided the failure, all three custodians were overdue at once and made three calls, so their shifts now begin again.

## Large orders, dropped wakes and dead tokens

| what was wrong | what we did | what we did not do |
| --- | --- | --- |
| With a service that takes 1 s, the first custodian needed 15 s for 240 phones. The others began their shifts after 5 and 10 s, with the same phones | One whose calls go through while more are due says so, and the shifts count from its last word. 240 phones got 240 calls in 16 s | Claim each phone before its call: a trip between zones for each wake, and claims that cross |
| A wake with `TTL: 30` was never repeated | The note of a call says when to repeat it, so any custodian can, after a restart too. The second call came after 303 s | Repeat at the TTL: 40,000 phones that are off would draw 1,300 calls a second |
| Retries of dead tokens used up the one retry a second, and kept `status` on | They have a pace of their own, and go last. They are trouble only if no relay's call has gone through, or 20 new ones fail with none going through | Judge by a relay's own calls: the later custodians call nothing but dead tokens |
| With one name server dead, a look-up took 5 s and a call had 4 | Look-ups run apart, and their last answer is kept | Give calls longer, which would overlap the shifts |

## A receipt that dies with its relay

A phone heeded its call and collected at one custodian, which died before the receipt had gone to the others. They kept their five minutes of quiet, so the next order waited that long.
`any_two_custodians_wake_a_phone` had shown it in 7 of 40 runs, and had been made to wait for the receipt. That wait is gone again.

| option | verdict |
| --- | --- |
| Tell the peers as a phone begins to collect | A frame on every reconnect, and it can die with the relay too |
| Keep no quiet while a custodian is away | A zone that is down for an hour would have busy sleepers called every 5 s |
| **A lost link to a custodian counts as a visit of each phone that shares it** | Chosen. It ends one quiet, and draws no call unless new mail waits. It also covers a phone with failover on, which signs nothing |

In `a_receipt_that_dies_with_its_relay_puts_off_no_wake`, no call came within 20 s before, and one does now. Each restart of a custodian can bring one put-off call forward.

## The schedule of calls, as of 0.5.0

| when | the relays |
| --- | --- |
| Mail has waited for a second | Make one call between them. If that fails or takes over 4 s, another custodian calls 5 s later, or once the first has no more calls waiting |
| The wake's `TTL` is over, and mail still waits | Call again. If the answer has shortened the `TTL`, that is after 5 minutes at the soonest, and ever more rarely, down to hourly |
| More ordinary mail comes | Call again after 5 minutes at the soonest, or after 5 s if the phone has collected meanwhile, a custodian was lost or held mail was freed |
| The mail cannot be handed over, as to a revoked phone | Make no call. They call within about 10 s once held mail is freed |
| The answer is not 2xx, or there is none | Try again after 15 s, with one retry a second at most until one goes through |
| The answer is 404 or 410 | Do the same, but after four minutes ever more rarely, down to every 15 minutes. A new token is called at once |
| The answer has `Retry-After` | Leave that token alone for so long, up to a day. After a 503, that relay calls no token |

Failures show as `wakes_failing` in `status`. Dead tokens do not, and wait behind all other calls. A relay follows no redirect and uses no proxy. It trusts the system's root certificates, or those in `SSL_CERT_FILE`.
It makes up to 500 calls a second, 16 at once, and a slow webhook delays no bundle.

Relays keep a token for a year after the phone last connected.
