# The shape of the relay

## The problem

`Relay` had 21 fields, 18 of them open to the whole crate, and `impl Relay` blocks in five folders. The files were small, but any of
them could change anything. A submission went `devices/session` → `peers/forward` → `peers/accept` → `custody` → `peers/copies` →
`peers/accept` → `devices/answers`. Ending a link ran other parts from the middle of whichever had ended it. The fence was spread over three files and
a field of `Sessions`, `hand_over` took any frame beside its permit, and `send` wrote to any link. The hot paths were about to be rewritten.

## What it is now

Each part is a struct whose fields only its folder sees (`Accepts`, `Sessions`, `Merges`, `Evidence`, `Ledger`, `Uplink`, `Peers`, `Fence`).
For one event, `relay/parts.rs` joins it with what it borrows (`Accepting`, `Delivering`, …). What concerns another part goes into one queue of
`Effect`s, which `relay/effects.rs` empties after each frame and between the steps of a turn.

Only this shape was built. The others were weighed on paper:

| option | why not |
| --- | --- |
| Each method takes what it needs as arguments | Accepting needs six things, four calls deep |
| Each call returns a `Vec` of its own effect type | An allocation for each bundle and receipt, and a `match` for each type |
| Frames to peers are effects too | Admission and merges ask how full a link is between two sends |
| The fence owns the gate | Streaming holds a permit, which borrows the gate, while it writes through the fence |

**The fence.** Parts get `Sockets`, not the `Network`. Outside `fence/` it sends only to a `ServerLink`, which comes from dialling or from
a handshake for the peer service. So a write to a device that passes the fence by does not compile. `Permit::parcel` and `Permit::download` build the frame:
a notice loses its key and body there, and an envelope of another edge is a panic. `Fence::tell` still refuses a parcel only by an assertion.

**Session state left the index.** `Edge.watcher` and `Queue.collector` are one map in `accept/`. That costs one more look-up for each envelope and receipt.
Against that, storing a copied receipt looks its edge up once (`OpenEdge`), where it took six times.

## What to watch

- An effect runs after the part has returned. The fence itself acts at once, and only its news waits: a session can outlive its outlet until the
  queue is emptied, and writes to it do nothing.
- Effects of the last `pass_on_effects` in a turn that wake a session are served in the next turn, at most a tick later. Only a repeated Hello that
  brings a retirement does that.
- `Custody` still has fields that the whole crate can reach, and `Replicas` is lent for writing to three parts besides `repair/`, through a few methods.

## Words

| was | is |
| --- | --- |
| `Mark`, `Store::mark` | `SyncPoint`, `Store::sync_point` |
| `Share`, which also meant a sender's share of a disk | `Replica` |
| `Watch` | `Replica::purged_through` |
| `Paper`, `Papers` | `SignedRecord`, `SignedRecords` |
| `fellow`, `Seat` | `co_custodian`, `Custodian` |
| `(u64, u64, (u64, u64))` | `Confirmation`, of two `Progress` |

## Is the behaviour the same?

Frames leave in another order within a turn, so each seed takes another course and traces cannot be compared. Seeds 0..2000 passed before and after, with
like counts: 418 and 370 connections fenced, 13,508 and 13,292 peers lost, 20,701 and 20,743 revocations applied. No benchmark was run.

The four safeguards of [mutations.md](mutations.md) that live in the relay were taken out again:

| safeguard | how | lowest seed | failed, of seeds run |
| --- | --- | --- | --- |
| the second zone | `ZONES_NEEDED` is 1 in `accept/quorum.rs` | 0 | 51 of 100 |
| the fence | `fence_all` in `fence/mod.rs` picks no link | 0 | 26 of 1,000 |
| the timer | `set_dead_man` there never arms it | 182 | 8 of 1,000 |
| catch-up after a boot | a new `Replica` in `repair/replicas.rs` is whole | 22 | 8 of 1,000 |

## What it cost

`postern-peers --trials large,reconnect --sides postern --supply 2000000`, before (`bb0d0a1`) and after (`f57d8cf`) in turn, on an idle virtual
machine with 32 AMD EPYC cores. The new medians lie inside the old ranges.

| | before | after |
| --- | --- | --- |
| Thousand deliveries/s | 92, 107, 100 | 98, 97, 101 |
| Server CPU a delivery, µs | 61, 54, 56 | 57, 58, 56 |
| Reconnect p99, ms | 14.8, 6.3, 8.8 | 6.8, 7.0, 13.8 |
