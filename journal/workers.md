# A relay on all its cores

## The problem

On 60 machines each relay used one of its four cores, and the muster's tail came from [that one thread](where-the-time-goes.md). In `bench/muster slow` a thread has 0.3 of a core, and the serving thread needed about 0.5.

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
