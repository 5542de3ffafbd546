# The gateway: one commit for many callers, and the store as the only truth

In 0.7.0, [a cursor for each consumer](gateway-consumers.md) replaced the single reader, and [one rule for slips](receipts-wait-for-slips.md) replaced the gateway's own wait for files.

A trial of 0.4.0 as an adopter needed a home-made HTTP layer, threads and a journal to dispatch. From Node, through the commands, 100 sends took 13 to 17 s.
The targets were 10,000 small orders a second, under 2 ms added to one, and nothing lost or repeated when either side is killed.

## Reading events

The library shows each item once in a process, but an HTTP answer can be lost.

| option | |
| --- | --- |
| A window of unconfirmed events in the gateway's memory | Not built. Once it is full the gateway must stop reading events, and then hears of no acceptance either |
| Pages that are read from the store each time | Chosen. A restart changes nothing, and a stream is a loop over pages |

Outcomes get numbers only as a page has room. So no report waits behind a large order's outcomes, and a gateway that nobody reads lets them be swept as before.
The ends of files became items too. Without numbers, a consumer that ignores files would have had them in every answer.
There is no `caught_up`, since the link's verdict may be older than the request, and P7 promises more than that.

Two mistakes:

- With failover, a report that is confirmed before its photo has come hides the photo from a standby. Withholding the confirmation would stop every sender's receipts, so the device
  keeps back only that edge's. At first it did so for every application. Of 600 seeds, 5100246 then failed: on the edge of a restored sender, later bundles were never signed for, evidently behind a file that never came.
  Now only a process that asks for it does so. **The gateway still pays that price** until the file expires or is declined, and the simulator does not play its calls.
- Readers were woken by events and by the inbox's growth, but a file's end is neither. A small drill that took 88 s pointed to long polls running out. They now follow a count of all that is stored.

## Sending

One thread commits all that came during the last commit, with no timer, so a lone order waits for nobody. `send_all` would not do: one reused key would fail the whole batch, and a rollback
can read the whole directory again. Refusals come before a bundle is counted, so `serve` passes over them. A second thread ends all waits for acceptance in one transaction.

Files are uploaded first and named in the bundle, which needs no multipart parser. A keyed repeat works with a new upload, since a key covers files' hashes.

## Speed

All was measured on 12 of 32 cores while the machine's load was 110 to 200, with three relays, the callers and the phones on the same cores, and no link-time optimization. So these are floors, and the rows differ in noise too.

| 100,000 keyed orders of 200 B | accepted a second | gateway's CPU an order |
| --- | --- | --- |
| Batches of 256, 512 connections, 50 phones, a disk on which one order took 30 ms | 2,955 | 200 µs |
| Batches of 1,024, 2,048 connections, 20 phones, that disk | 3,680, 4,138, 4,860 | 152 to 167 µs |
| The same on tmpfs | 7,122, 7,583, and later 9,847, 8,942, 8,283 | 130 to 170 µs |
| The same with 512 connections | 4,994 | 219 µs |
| 2,048 connections, with phones collecting and outcomes confirmed: tmpfs; disk | 4,312; 2,822 | 203; 215 µs |

**The target rate was not shown.** One order's median was 2.02, 2.43 and 2.29 ms on tmpfs, against the library's 1.65, 1.58 and 2.23.

About 70% of the gateway's CPU is spent under the device's lock, which makes the roofline about 11,000 a second at 130 µs. In a profile with phones collecting, HTTP took 25%, half of it in the kernel;
sealing and queueing 8%; waits 3%; and the store's commits, merges and scrubs about 40%. So the next gain is in the store.

On 32 idle cores at `0b25a8f8`, three runs took 9,107, 9,287 and 9,424 a second on a disk, and 12,834, 12,971 and 12,759 on tmpfs. With phones collecting they took 5,207, 5,869 and 5,808 on the disk.

The largest single cost was then the search inside a [block](device-blocks.md), which missed the cache at each step. A slot now has its key's first eight bytes after the block's common beginning.
These are alternating runs on a busy machine, on tmpfs. The rate on a quiet disk was not measured again.

| | before | after |
| --- | --- | --- |
| Accepted a second | 9,813, 8,511 | 10,901, 9,274 |
| CPU of the three threads that take the device's lock, µs an order | 96, 100 | 87, 93 |
| A desk learns 100,000 members, s of user time | 8.1, 8.1, 7.9 | 7.5, 7.1, 7.5 |
| Its order to them, whose keys lie side by side | 10.6, 13.0, 12.4 | 12.0, 10.5, 12.5 |

One run failed with reset connections. A pool of 2,048 had connected before sending a token, and the server kept only 512 strangers. It now keeps as many as it takes requests.

## Checks

`bench/gateway/drill.mjs` passed at full size with keys, and with tickets and a takeover. 128 and 117 requests went unanswered, and 170 and 113 events came again before their confirmation.
The example drops repeats, which would hide the gateway's, so a witness between the two checks that no event comes after its confirmation or under a second number.

Schemathesis found two faults: `60.0` is an integer to JSON Schema but not to serde, and `u64` takes more than `int64` says. `Whole` ends both.
