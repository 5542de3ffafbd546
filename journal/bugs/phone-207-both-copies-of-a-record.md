# phone-207: the loss of both copies of a record fails the whole device

It is fixed: [a damaged store becomes a restored device](../rescuing-a-store.md). The rest tells of the time before.

**Found by** a reader of [phone-59](phone-59-lost-first-page.md)'s journal.

**How it shows.** A block of records and its spare are both lost. If a start reads that block, every call fails with `damaged`, and the phone has to be replaced. It takes two lost pages.

**Fixed in part.** A block within the inbox costs only its items: [phone-782](phone-782-lost-block-stops-confirming.md).

**The attempt at the rest.** A block has about fifty records of neighbouring tables, and a missing record says something too. A store with 100 queued bundles and 101 unread ones had 19 blocks. Each was lost in turn, once as the code is, and once with a lost block taken for empty.

| blocks | as it is | taken for empty |
| --- | --- | --- |
| 12 of the outbox | 3 fail the start. 9 let the inbox be read, and fail the outbox and the link | With 7, from 6 to 52 queued bundles vanish from the outbox with no error. With 5 it still fails |
| 5 with items of the inbox | 3 cost their items, with notices. The first fails the start, and the last takes no new mail | From 12 to 24 bundles vanish with no notice |
| The one with the keys | It fails the start | The phone says that it has not joined |
| The last, which has idempotency keys | It fails the start | It goes on, and has forgotten those keys |

So that turns a refusal into a silent loss, and was dropped.

| other option | why not |
| --- | --- |
| Keep the keys and the inbox, and start over as a restored phone | It would erase queued mail that can still be read, by itself and for good |
| Open only to read the inbox | Calls that answer from memory, such as `outcomes` and `can_reach`, would answer falsely. It would save unread mail, and was not built |
| A rule for each table | It needs one for each of some eighty tables and the links between them |

**No fix can be whole.** One block has the device's private keys, of which no other copy exists. In a small store it is one of a few.

## An envelope that is not authentic

This was listed as blocking its edge until it expires, after [an older journal](../run-keys.md#found-on-the-way). That was out of date: the next authentic envelope turns it into a notice, as `what_is_sealed_to_another_key_or_not_authentic_holds_up_no_later_order` shows.
A byte budget that ended between the two was [phone-783](phone-783-budget-never-passes-a-forged-envelope.md).
