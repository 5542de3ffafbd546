# A relay on all its cores

## The problem

On 60 machines each relay used one of its four cores, and the muster's tail came from [that one thread](where-the-time-went-in-0.6.0.md). In `bench/muster slow` a thread has 0.3 of a core, and the serving thread needed about 0.5.

## Where the serving thread's time went

Release 0.6.0 played a muster on three relays, each as busy as one of the benchmark's nine. The serving thread had 84% of the relay's CPU, and no function of ours had 2% of it.

| part | share | can another thread do it without deciding anything? |
| --- | --- | --- |
| Packing and hashing parcels | 10% | Yes |
| Encrypting and writing | 14% | Yes |
| Checking and copying stored records | 6% | Yes |
| Reading and decrypting | 5% | Yes, a turn later |
| Choosing, reading back, the gate and the log of handovers, for each bundle | 22% | No, but much is the same for all of an edge |
| Receipts, with their two copies and the freeing | 11% | No |
| Waking up and waiting | 7% | No, but turns can be fewer |
| Merges, logbooks, accepts and the rest | 25% | No |

So threads that decide nothing can take a third. That alone gives 1.5 times, however many cores there are. The rest has to come from doing less.

## The options

| design | gain | cost | verdict |
| --- | --- | --- | --- |
| Processes, each a relay in the placement | In proportion to the cores | An earlier trial of four for one took 3.5 cores for 1.4 at 5,000 sends/s, 14 times the syncs, and 1.7 times the idle CPU. The authority must group them for majorities, drains and `status`, a door must route 0.6.0's phones, and a folder must be split | Not built: it fails the limit on a lightly loaded relay by itself |
| Shards of the logic | The same | A gate, a fence and a timer each, and every peer's frame split by partition. With a store each, the same syncs as processes | Not built |
| A fork and a join in each turn | At most the serial part plus a share of the rest | In the muster most turns have one drain, so there is nothing to spread. The turn waits for its slowest core | Not built |
| **Loans to workers, which nobody waits for** | The serial part alone | A turn more for each step | Chosen |

Only the last was built. The others' figures are an earlier trial's, or reasoned.

## The fence

The fence already allowed for bytes that leave long after their permit, from the link's backlog or the kernel's. A worker is one more such queue, so it needs only what those have: its bytes count as unsent, and a reset takes them back.

- **Packing** comes back to the serving thread before anything is written. Until then the parcels' ends are unknown, and count as never reached. A fenced link has no outlet, so its batch is dropped.
  One trip for both steps would save a turn, but the fence and the device's credit count packed bytes.
- **Writing** lends the socket. To close a descriptor that another thread holds would close nothing, and a lock would make the serving thread wait for a frozen worker.
  So a link that ends calls `connect` with `AF_UNSPEC`, which resets the connection and empties its queue at once. A relay tries that at its start, and has no workers where the kernel refuses.
- **The timer and the shutter** are as they were. Loans leave only after the turn has set the deadline. Workers share the descriptor table, and touch no disk.
- **Links to the authority** are never lent. A job that no worker has begun in 25 ms is done by the serving thread. A link that a frozen worker holds stays silent until its other end gives it up.

`crates/postern/tests/fence/workers.rs` traces the workers, and stops each as it enters its write. The simulator freezes workers that hold a batch.

## When work is lent

A wake costs the serving thread about 10 µs. So it lends batches from 12 KiB and writes from 32 KiB, and smaller writes only for 10 s after a tenth of a second in which it served ten devices and rested less than half of the time.
Its turns are then 2 ms apart. A link with a credit is packed on the spot as before, so a thin link carries the same bytes.

We kept the packer's hash of each body, which is 3% of the work and now a worker's. Without it every bundle takes 32 more bytes, on links that may be fast and yet metered.

## Doing less

- The disk's thread checks a drain's records while they are in its cache, and the records share their extent's memory. One that has waited 200 ms gets a copy, or a stalled phone would pin megabytes.
- On a link without a credit, a plain edge's turn of up to 32 bundles is read in one go. The first version broke two tests of urgency, since leads are weighed against turns of one bundle. A mailbox with urgent mail now keeps those.

## What it gained

**The targets are not shown.** Every run was on a host that took up to 44% of its cores, beside a load of up to 230, and each is a single run. The two changes above were not timed apart.

| | before | after |
| --- | --- | --- |
| The serving thread's share of a relay's CPU in a muster within capacity, with workers alone | 84% | 64% |
| All the relays' CPU for each bundle in that muster, µs. Before is a release build on a quieter host, so the two cannot be compared | 17 | 21 |
| `bench/cores drain --speed 0.15`, both builds at once: bundles/s a relay, at full speed | 21,100 | 21,300 |
| The same with `--wave 1450 --speed 0.2` | 13,800 | 16,200 |

At `--speed 0.05` with one wave, neither build had delivered a third after four minutes, on four cores or eight.

## What holds it back

**Past its capacity, a relay hardly uses its workers.** We had guessed that a phone on a fast link sets no credit. But in both of those profiles the serving thread did most of the packing, and read most turns bundle by bundle, so most links had one.
The slowest phones' handshakes took 0.3 to 0.4 s and their connects 0.1 s, and a phone takes either for the sign of a slow link. That cause is read from the code, and not traced.
A drain then goes in windows of 20 KiB, and probably outlasts its extents, which are kept for a second: the reading threads had a quarter of the CPU, against 6% within capacity. A bundle costs the serving thread 45 to 60 µs, against 14.

| next step | share of the serving thread |
| --- | --- |
| Have a phone tell a slow relay from a slow link, or lend a link with a credit while the relay is behind | Decides whether any of the above helps in overload |
| Search all partitions for ripe merges, and report on them, only after a change | 3% within capacity, and 12% of a starved thread with 4,096 partitions |
| Lend reads as well | 6% |
| Note a turn's handovers together | 3% |

Receipts, accepts, merges and the gate stay on one thread, and were over a third of its work. So this design cannot give five times on eight cores, which would take shards.

## Review

The change was read for any way in which a byte could leave late, and none was found.

| path | why it holds |
| --- | --- |
| A revocation, a stale lease or an expiry during a loan | All three reset the link through `Fence::reset`, and dropping a lent link severs its socket. A worker lets go of the socket before its loan is back |
| A batch that a worker packs | Its parcels count as unsent, and set the timer, from the moment of their permits |
| A plain edge's turn | It only reads. The clearance, cancellations, missions and the gate are asked for each bundle as it is written |
| The gateway's credit for ordinary mail | Bytes that a worker holds count against it, and their write wakes the session. A plain turn can pass it by about 32 KiB, which the gateway stores |
| A dismissal while a worker holds parcels | The link is reset, as with any parcel that has not left. The phone then hears no reason, and dials again |

A new test wakes trapped workers under a stale lease. With the sever made to do nothing, a stalled reader got 2,048 late bytes, and with it none.

A like test for an expiry was not kept, since it races its own setup. With orders valid for 30 s it failed twice on a starved host, and the run whose output was kept ended in the setup, where a reader got no first bundle.
With 80 s it ran once to its end, and none of the 16 readers got a late byte.
