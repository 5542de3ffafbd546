# Files: a second lane that the recipient pulls

A payload ends at 16 MiB, lives in memory, and holds up every later bundle of its edge. Maps and films need 1 GiB, and must not delay an order.
They must also stop at a revocation exactly as bundles do. [Files](../docs/files.md) and the [protocol](../docs/protocol.md#files) have the result.

## Where the pieces go

| option | outcome |
| --- | --- |
| Pieces as ordinary bundles | An order waits behind them, and so does *caught up* |
| One ordered lane for all of an edge's files, with the outbox's runs and proofs | A file that is put off blocks the next, and each restart of the sender makes a branch |
| A lane on which each file is a run, sealed once | Chosen. Every copy of a sender has the same piece at each position, so there are no proofs, gaps or branches |

To a relay the lane is a second edge with the same terms, made when it is first used. So the gate, the fence, repair, quotas and erasure cover it with almost no new code.
It is in no device's lists, which keeps it out of verdicts, wakes and reports. The recipient asks for each file, so putting one off needs no state at a relay.

## Where the list goes

| option | outcome |
| --- | --- |
| A new form of body, as the formats had reserved | An earlier phone cannot open it, and loses the text |
| In the message format's JSON | Only for UTF-8, and a forwarded text would claim files |
| Lines of text behind the payload, and a mark from the payload key | Chosen. It is left out if every recipient is known to take no files |

## Figures

One run each of `postern send` and `recv --save`, with three relays on the same busy machine and disk. The times include the copy into the store and out of it.

| | send | receive |
| --- | --- | --- |
| 1 GiB on a disk | 133 MB/s | 150 MB/s |
| 512 MiB in `/dev/shm` | 193 MB/s | 203 MB/s |
| Memory for 1 GiB: anonymous, and all that was resident | 18 and 35 MB | 17 and 33 MB |
| 8 MiB at 2 Mbit/s and 100 ms, through `postern-radio`: the file's share of the link | 91% | 92% |
| 600 KiB at 128 kbit/s and 600 ms | 83% | 85% |

SHA-256 is the largest cost, at a fifth of the device's processor time: each byte is hashed once in the clear and once sealed.

## Wrong guesses

- **"The store's side files are enough."** A closing store moved them into its table. With 512 MiB queued, that took 75 MB, and the next process uploaded at 34 MB/s, mostly shrinking the table. Pieces now stay beside it.
- **"The same terms give the same fence."** A relay looked a cancelled file up under its grant, and not its lane. The simulator showed a piece leaving after its sender had heard *not a member*.
- **"A receipt that has gone out on two links has arrived."** A stale, new or crowded relay drops receipts, and counts on the bundle to draw them again. Nothing draws that of a declined file, so the relay now says `sign_again`.
- **"Requests are too small to budget."** On a budget of 2 KB they took every turn from the pieces that they asked for.
