# Keys and repeats

In 0.7.0, [one kind of stored operation](typed-operations.md#one-operation) replaced the notes of requests that made no revocation.

**The problem.** The admin API hashes an `Idempotency-Key`, the operator and the body into a request id. The authority knew an id only by the revocation that bore it, and answered a known one with that revocation. That left two holes. An id that was known said *committed* whatever had happened since (permit-209). An id that had made no revocation was not known at all (permit-210).

## A late repeat and a reused key are the same bytes

"Revoke ana, key K" comes again after ana has a new phone. Nothing tells a proxy's retry from a second theft under an old ticket number.

| Answer | If it is a repeat | If it is a second theft |
|---|---|---|
| Do it again | Destroys a good phone's mail | Right |
| 200 with the first number, as in 0.5.0 | Right | The thief collects, and the caller believes otherwise |
| Let keys expire | One or the other, by the hour | |
| **409 `refused`, with the first number** | An error that explains itself | The caller takes a new key |

We took the last. The authority still answers a known id with its revocation, and adds whether that holds for all that the request names now. Only the admin API refuses on that. A command's id is random and lives for one run, so there a known id is surely a repeat.

## A request that made no revocation

These are the revocation of what is revoked already, the refused suspension or `broken` replacement of a revoked phone, and a replacement that is taken for the repeat of a slow one.

- *An empty revocation* would need no new state. But it takes a number, which has an empty report, and it cannot stand for a refusal. Not built.
- *A note by each handler* would be atomic. But the authority cannot tell a key's id from a random one, so each retyped command would cost a card. Not built.
- **A note that the admin API asks for, before it answers.** It need not be atomic: a request that had no effect and no answer might as well never have arrived. It is a card, as commit times are, so that relays give it back after a restore.

A request that fails for an unknown name, bad input or its role is not noted. It meant no phone.

**Cost.** One card and one round through the log for such a request. Other requests pay nothing.

## A wrong guess

From reading the state machine we believed that a sync of grants under a reused key withdrew nothing and said *committed*, and gave it a fresh id. The test, played on 0.5.0, showed that it had always been refused. Our change would have let a late repeat withdraw later grants, so we took it back.

## Review

An independent reviewer sent eleven keyed requests over all seven routes, and repeated them before and after new phones. That held across a restore from an empty network's backup, and across an upgrade from 0.5.0, but for permit-251. A restore that had not heard the new phone's custodians gave permit-250.

The new admin API before an authority of 0.5.0 still calls a reused key committed, and gives 409 `invalid` where it would make a note. So the authority must be upgraded first. Release 0.5.0's command exits with 3 on a pending state, and can still revoke and suspend. A release with `untagged_to` has no route, so it cannot have a key.
