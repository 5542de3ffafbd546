# A device's records in blocks

## The problem

An order to 40,000 took 9 s, and a profile put it on SQLite's B-trees and on look-ups by name. A record cost two statements and three trees: its row, the index and its spare. A copy has four records, each written two or three times, and three tables were visited at random.
Each start also read every row, since only a comparison of all keys showed whether a damaged index hid one (new-13).

The roofline for a copy is two curve multiplications and a signature, which all cores share, and about 600 bytes of records. The aim of 15 s for 400,000 leaves 37 µs.

## Options

| option | why, or why not |
| --- | --- |
| One list for an order's audience | Helps only orders, and cancelling, expiry and restores each need a second path. Not built |
| A second file for finished bundles | Ends only the long start, and a backup is no longer one file. Not built |
| **Pack neighbouring records into one row of a page's size** | Chosen. Every table gains, and nothing above the store changes |
| Keep writes to randomly keyed tables in batches across scrubs | The hub's next step. By estimate it reaches 20,000 reports a second, for 300 MB of changed blocks and merges of seconds. Not built |

Each block names its range of keys, and the ranges leave no gap. A long value keeps its row, and its block lists it. So a read shows by itself that something is missing, and only then is the whole file looked over.
An earlier release's rows are merely listed, in steps: packing them would need their room twice.

The outbox now keys its lines by bundle, and takes a crowd in the order of its grants, so that all its writes lie side by side. Such a transaction skips the batch, which would only be written and erased again.

## Figures

All are from 12 of 32 cores at a load of 100 to 170, with a shared disk, so only ratios hold. The first table has three alternating runs of builds that differ only in the store.

| | a row for each record | blocks |
| --- | --- | --- |
| `hub_alone 40000`: the order, s | 6.5, 6.5, 7.6 | 3.7, 4.4, 5.8 |
| Opening, s | 0.43, 0.40, 0.67 | 0.18, 0.25, 0.21 |
| Reports a second | 5,300, 4,500, 3,900 | 6,300, 5,700, 5,200 |
| `bench/device send`, Rust, a second | 8,600, 8,500, 6,600 | 11,000, 10,800, 10,000 |
| `collect` | 10,900, 9,800, 10,900 | 12,300, 13,500, cut off by the time limit |

After 100,000 finished bundles the store has 35 MB, and a start reads 1 MB. It had 80 MB, and read them all.
Python wrote each field of an argument through ctypes. A writer on a `bytearray` takes 4.3 µs for a bundle, where that took 31. The same for reading gained nothing, and was dropped.

| on six relays, s | before | blocks, and the order of grants | edges by hash, no walk of all lanes for each answer | aim |
| --- | --- | --- | --- | --- |
| 40,000, from a store in memory: accepted; on 99% | 5.0; 4.8 | 3.6; 3.5 | | 3; 4 |
| `postern send` | 9.4, 8.7 | 5.0, 4.7 | | 3 |
| 400,000, none connected: `postern send` | | 69, 64 | 57, 44 | 15 |
| `postern cancel` | | 38 | 27 | 15 |

Others' p99 was 43 ms during the order to 40,000, and 25 ms before it. The second that we had measured earlier was the driver's: those phones shared the sender's thread.
With 400,000 contacts, before edges were found by hash, a hub opened in 2.5 s and took 3,000 reports a second. The order of grants, and receipts on all cores, were not timed alone.

## What failed

- **We took it that a write is safe once its row has been read through the index.** A test with flipped bits lost a row. With one key out of order, a scan can find a row that the search of an insert misses. So a start still reads the index, a hundredth of the file, and blocks are deleted one by one.
- Rows of deleted values first went at the commit. On a disk of 12 MiB, a finished download then found no room, since it needs the pages of its own chunks.
- Salvage looked for a strayed row from the front only, and stopped at a damaged header. Longer rows showed that.

## What is left

- The desk's profile is flat, and it waits for the disk or for cores about half of the time. A name leads to its edge through five cache misses, five times for each copy.
- Each report to a large hub changes two blocks of its own, and each page is written three times, with its spare six.
- Queueing an order, and asking to cancel it, are each one transaction.
- An 8 MB body for 40,000 absent phones added 13.7 MB to the upload, and under 8 MB to each relay's writes. A relay frees a body with its last envelope, so a later step may upload it again. One of a single chunk goes with each 1,000 envelopes.
