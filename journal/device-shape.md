# The device's shape: three parts over one transaction

## The problem

`Book` held all of a device's state, and had about 90 methods in a dozen files across five folders. Any of them
could change any field: the directory's code settled sent bundles and wrote inbox notices, the Welcome's code wrote
to the outbox, and the dialler's file added methods of its own. `book`, `inbox`, `outbox`, `links` and `records`
imported each other. The next work changes what is done for each bundle and each grant, and so needs to know
who touches what.

## The decision

`Directory`, `Outbox` and `Inbox` own their state. Each method names what it borrows: the `Transaction`, and the
directory, read-only. `Parts` begins, saves and rolls back, and carries the directory's news to the other two, which
never call each other. [The layout](../docs/architecture.md#inside-a-device).

| question | chosen | the other way |
| --- | --- | --- |
| An edge's record has the grant, the sending side and the receiving side | Each part keeps its share in a `PerEdge`, and `Parts` joins them to save. Postcard writes a tuple as it writes a struct, so no byte changed | Three records need a migration, for no gain yet. One shared map leaves the state public |
| How a part reaches the store | `tx` and `directory` as arguments | A view that holds all three borrows has shorter calls, but each method can again reach everything. With arguments, 15 or so methods turned out to need no state, and became functions |
| Who maps a name to an edge | The outbox | I first took it for the directory's. But the choice depends on whether a relay has refused the edge, which is sending state |
| The three counters | In the transaction | They are one record, and each event is ordered by the inbox's counter, whoever emits it |

These were argued, not built both ways.

The frames' `Watch` and the cards' `Standing` keep their names, as released clients generate code from them. The
device's own `Standing` became `ShownLease`, `Original` became `SentBundle`, and `Line` became `Uplink`.

## How we know that nothing changed

The simulator's full traces of seeds 1 to 120, with every frame and its time, were byte for byte the same before
and after. The device's 83 tests passed unchanged, among them those that open stores written by 0.1.0.
Speed was not measured.

## What is left

- `Outbox` and `Inbox` still have 30 methods each, in their own folders.
- The walks over every edge are gone, and the index of names has moved to the directory: see [hubs](hubs.md).
