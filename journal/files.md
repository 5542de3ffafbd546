# Files: a second lane that the recipient pulls

[Later rules](files-follow-their-bundle.md) have replaced the way in which a file is stopped, and [since 0.7.0](floor-at-0.6.md#cards-that-say-less) none ends as `unsupported`.

A payload ends at 16 MiB, lives in memory, and holds up every later bundle of its edge. Maps and films need 1 GiB, and must not delay an order.
They must also stop at a revocation exactly as bundles do. [Files](../docs/device-library.md#files) and the [protocol](../docs/protocol.md#files) have the result.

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

## Speed

The first version took 1 GiB at 133 MB/s up and 150 down, in single runs. `bench/files` then showed 53 to 115 on a machine with a load of over 100.
Under `strace`, 5.4 of a send's 9.3 s were 2,100 syncs: a commit takes four, and memory allowed three pieces to each.

| 512 MiB, on that machine | before | after |
| --- | --- | --- |
| Pieces are *parked* in a side file with no sync, and up to 32 share a commit: the copy into the store | 4.7 s | 1.6 s |
| The same, for fetching | 6.1 s | 2.0 s |
| An upload notes its progress every 250 ms, and not for each answer: its syncs, and its time | about 1,100; 3.9 s | about 80; 3.4 s |
| Whole commands, alternately, in MB/s: send | 97, 67, 115 | 130, 95, 111 |
| Receive | 100, 90, 110 | 165, 160, 200 |
| A file keeps 512 KiB beyond a round trip in flight, and not 4 MiB: a send's resident MB | 34, 36, 32 | 30, 33, 30 |
| The window covers a round trip and a chunk: a send's share of 240 kbit/s at 840 ms, and of 1,600 at 300, with Reno | 72%, 86% | 86%, 91% |

The upload now waits for the first relay's one thread, which copies each chunk to two peers. It ran for 1.3 s, and waited 1.1 s for a core. Two passes of SHA-256 take the device 0.64 s.
So with free cores the bound is about 200 MB/s, which no run has shown yet. Slow uplinks lose about 3% to TCP's acknowledgements of the relay's signs of life, and the rest to round trips at both ends of the command.

On 32 idle cores at `0b25a8f8`, 1 GiB went up at 137, 142 and 139 MB/s, and down at 178, 197 and 197. So free cores were not what it lacked. About a quarter of the relays' serving threads went to scans around `Replica::may_merge`.
Two changes followed, which were timed only together: the disk starts on each piece as it is written, and a piece's chunks go into one buffer. Their gain is within that machine's noise.

| 384 MiB, alternately, at a load of 44 to 70 | before | after | after, on a later commit |
| --- | --- | --- | --- |
| Send, MB/s | 72, 79, 138 | 85, 69, 136 | 100, 98, 96 |
| Receive, MB/s | 143, 177, 197 | 157, 176, 227 | 230, 246, 157 |
| Resident MB: send | 34, 30, 29 | 33, 33, 31 | 32, 32, 32 |
| Receive | 31, 31, 31 | 31, 29, 28 | 30, 31, 30 |

| not done | why |
| --- | --- |
| Uploading during the copy | A piece's header names its file by the last piece's hash, and `send` must not return before the store has all of it |
| Having the allocator give memory back at once | 26 to 28 MB resident, at twice the processor time. Only 6 MB are live |

## Answers that were wrong

- **A lost piece.** A hole proves nothing to a recipient, since the sender may not have got that far. The sender knows what was accepted, so custodians tell it where a file's first hole is. Two whole ones with the same hole show a loss, and a fence with a cause tells the recipient.
- **`unsupported`.** The list is inside the bundle's id, so it is decided at queueing. Always listing would alter every payload for an old phone. Now only a connected sender leaves it out, and the word waits for a current directory.
- **Small budgets.** Asking for files from a random start never came to an end. The store now keeps where the last budget stopped.

## Files that stayed *accepted*

A file ends only by a receipt or by its own fence, and nothing draws either a second time. The tests are in `rules/file_ends.rs`.

**A receipt from before the `Collect`** (seed 1300022337 at `0b25a8f8`). A phone declined a file while it was only sending. A stale relay dropped the receipt, and had no stream in which to note that.
The phone then collected on the same link, where the receipt counted as sent. We had guessed at the stream that passed a file by, which played no part.
A link now signs again when it begins to collect. By reading, a superseded link loses its stream too, so it also asks afresh.
Noting drops in the relay's session would save those few bytes, but not mend the second case.

**A refused cancellation** (seed 1100050275 at `d5e52527`). The bundle's request was answered *maybe*. The sender was suspended 10 ms later, so the file's was refused, and the file went on for a recipient who would never read of it.

| option | outcome |
| --- | --- |
| End it as *unknown* | A recipient who did read the bundle waits until the expiry, and the pieces stay |
| Never let a refused file go on | *Barred* would be false: a thief's request would act after the `resume` |
| It goes on only if its bundle surely does, and otherwise asks again | Chosen. Once refused, it no longer keeps the bundle's answer *pending* |

## In the web app

Pieces lie in the app's one log, so encryption, checksums and the wipe cover them with no new code. The price is twice their size, and compactions that copy them. Separate files would have needed a second way to do all of that.
200 MB took 23 s to fetch, 15 s to store and 16 s to upload in Chromium, in one run on the busy machine. An urgent order meanwhile showed 1.3 s after it was accepted.
Files took the first load to 1.47 MB before the page had any. `opt-level = "z"` took about 94 KB off, and leaving the texts out of the service worker about 25 KB.

## Wrong guesses

- **"The store's side files are enough."** A closing store moved them into its table. With 512 MiB queued, that took 75 MB, and the next process uploaded at 34 MB/s, mostly shrinking the table. Pieces now stay beside it.
- **"The same terms give the same fence."** A relay looked a cancelled file up under its grant, and not its lane. The simulator showed a piece leaving after its sender had heard *not a member*.
- **"A receipt that has gone out on two links has arrived."** A stale, new or crowded relay drops receipts, and counts on the bundle to draw them again. Nothing draws that of a declined file, so the relay now says `sign_again`.
- **"Requests are too small to budget."** On a budget of 2 KB they took every turn from the pieces that they asked for.
- **"The protocol wastes a sixth of a slow link."** Up to 12 points of that were the host's BBR, which drains the link every 10 s to measure its round trip.
