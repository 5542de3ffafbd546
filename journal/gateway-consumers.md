# Consumers: a cursor for each, and a receipt only behind the slowest

One token's `confirm` erased events for all, so a desk, a map and an archive could not share a gateway without a broker behind it.

| question | options | chosen |
| --- | --- | --- |
| Where each consumer's events are | A queue for each; one inbox with a cursor for each | Cursors. One record has them all, and no report is written twice |
| Where the cursors are | A file of the gateway's; the device's store | The store. A cursor moves in the transaction that erases, it goes with a standby's copy, and the library itself refuses a `confirm` without a name, so `recv` cannot erase what a consumer awaits |
| When the sender hears *delivered* | Behind the fastest; behind the slowest | The slowest. A receipt frees the relays' copies, which are all that a standby or a damaged disk has to go by |
| What a consumer may confirm | What the gateway has shown anyone; what it has shown that consumer | That consumer. After a takeover, the fast one has been shown number 500 within moments, and the slow one's remembered 500 would erase what it never had |
| How a stall shows | `/readyz` fails; it names the consumer and answers 200 | 200. A load balancer would otherwise stop the others too |

The names are also in the spare keys. A rescue that had lost the cursors' block would otherwise have made a gateway without consumers, whose first reader erased everything. Such a rescue puts each consumer back at the oldest event.

`DELETE /v1/files/N` was a second way to erase for all, so it needs `for_all`.
