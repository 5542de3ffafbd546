# The gateway's rate: write a report twice, and take only what is read

## The problem

A gateway took 4,000 reports a second from 40,000 phones, and 2,200 when it was offered more. A backlog of a million took 194 s. Its scrub was over half of its thread.
`bench/gateway/reports` showed why: **it wrote 36 to 41 kB to the disk for each report of 256 bytes.**

A report leaves about 950 bytes of records: its item, its label, its held receipt, its edge's row and a note that it was seen. A byte in the table is written to the log, the log's twin and the file, and as zeros over the first two. Its spare doubles that, so it costs ten. Deleting it costs ten more. And the edge and the note lie at random, so each second's merge rewrote a block of 4 kB for each.

The floor is the records twice, since no block of the disk may have the only copy: 1.9 kB. At 33,000 a second, which the backlog's target needs, the one thread has 30 µs a report.

## The store

| option | why, or why not |
| --- | --- |
| Scrub every ten seconds | It cut the backlog to 60 s in a trial, and leaves plaintext ten times as long. Not built |
| A journal of our own beside SQLite, with one sync a commit | It would need its own answers to torn writes, other processes and wipes. Not built, though commits are now the limit on a busy disk |
| File the notes by time, so that they lie side by side | A restored sender can date one bundle twice, so the note must be found by its id alone. Not built |
| **Long batches in side files** | Chosen. Each has a key of its own in its row, so deleting the row erases it, and nothing is overwritten with zeros |
| **Carry the scattered records past merges, and sweep them into the blocks in parts** | Chosen. They have no plaintext, so a scrub need not touch them. Merging them all when there are too many would stop the gateway for seconds |
| **Let unconfirmed items skip one merge** | Chosen. Otherwise each scrub wrote all that was unread into blocks, and the next one erased it there |
| **Search a row for a new note without unpacking it** | Chosen, since the notes soon outgrow the kept blocks. Not timed by itself |

A phone does none of this: it begins past 1,024 scattered records between two merges.

## Intake

| option | why, or why not |
| --- | --- |
| Withhold the link's credit | It stops urgent mail too, and files |
| Stop reading the socket | It also stops answers and pongs, and the device then leaves its relay |
| **A second credit, for ordinary mail** | Chosen. The inbox is read in order, so only the relay can let an urgent bundle pass |
| Count what is unconfirmed | A reader who confirms seldom would wait for ever. The window counts what is unread |
| A fixed window of 20,000 | An urgent report would wait 20 s for a reader of 1,000 a second. The window is a second of the fastest reader's pace |

A page costs about four commits. One took 3 ms on a quiet disk, and 30 to 40 ms beside compilers. With pages of 1,000 the reader then got two or three a second, whatever the store saved. So a page has up to 10,000, and grows by itself as commits slow down.

Outcomes were numbered only when a page had room, which under lasting overload is never. They now get an eighth of a page behind each full one.

## Figures

Each is one run on 8 cores of a shared virtual machine, with the relays and the phones on the same cores, and no link-time optimization. The bytes are counts, and hold anywhere. In the last row the host took 20 to 30% of all cores' time away, and the same work cost about twice the CPU time.

| | live, a second | backlog, a second | kB written a report: live; backlog |
| --- | --- | --- | --- |
| Before, 20,000 phones | 2,200 of 8,000, with urgent ones after 4.2 s | 4,800 | 36; 41 |
| Side files, the sweep, the window, and 32 bundles a turn at the relay | All of 12,000, with urgent ones after 0.1 s | 20,600 | 5.4; 4.5 |
| Also young items, and long pages, 10,000 phones | The phones and relays took all cores | 15,300 | 4.9; 2.6 |

On that loaded machine, in one sitting, a backlog of 200,000 from 4,000 phones took 24 s on Valkey, 34 s through the gateway, 47 s through `recv` into a file, and 58 s through the library. The last two wrote 12 kB a report against the gateway's 3, since they have no window. Wall times there varied threefold from minute to minute. Two runs with 40,000 phones did not finish in seven minutes or were stopped. Checking papers on several cores, and `recv`'s longer batch, were not timed by themselves.

Two consumers lost and repeated nothing of 360,000 reports, through two kills and a takeover, though at a far lower rate than the target.

## At full size

40,000 phones on ten cores, which the three relays, the phones and the gateway shared, on a machine at a load of 100 to 200. Those cores accepted only about 10,000 reports a second, so no run can show the target. One run each, and no link-time optimization.

| confirmed a second | 40,000 phones, offered 16,000; 32,000 | 10,000 phones, the same | a backlog of a million, s |
| --- | --- | --- | --- |
| Before | 4,600; **520**, and 1,250 in another run | | 48 |
| The relay reads a hub's link in every turn | 4,000; 3,900 | 10,000; 6,300 | 56 |
| Also writes to it first, and the window goes by the reader's working time | 5,200; 5,700 | 12,300; 7,700 | 54 |

Other changes to relays came between the rows, so no gain is shown alone.

**The collapse.** For ten seconds at a time only urgent reports came. A relay visits each device's link once a round, for 2 ms at most, and a round of 13,000 busy phones takes a second. So the hub's receipts piled up unread, and its next credit lay behind them. A hub's link now has a slice of its own. This follows from the code and from the bursts' sizes, and was not traced.

**The window.** The next run gave 4,600 a second for five seconds in a row, which is two of the smallest credits. The window was what the reader had taken in a second, and that was no more than the last window had let in. The reader's waits no longer count.

**Valkey** took 13,000 a second live, from 2,000 connections that neither seal nor sign, and 110 s for the backlog. So the gateway has 0.4 of its live rate with 40,000 phones, and twice its rate for a backlog.

**The drill,** in the second row with 10,000 phones, two consumers, two kills and a takeover, lost nothing of 320,000 reports and repeated none that was confirmed, at 7,100 a second.

**Unexplained.** The very first run ended with 14 of 240,000 reports not come after a minute, and its history was not kept. Seven later runs had every report. In one of those a relay turned callers away at its limit of 20,000 open files, which could have kept a few phones from sending.

## Wrong guesses

- That fewer bytes would do. With the first two changes the rate still fell to 1,500 a second once the disk was busy, for the commits of short pages.
- That a credit once given could stand. The first window, of 5 MB, then came whatever the reader's pace, and an urgent report waited 8 s behind it. It is now lowered too.
- The first test of the sweep wrote too little to carry anything, and passed its comparisons. It now also counts the carried files.

## What is left

- After the phones had stopped sending, the gateway still got only 4,500 a second while they stayed online, against 20,000 with them offline. The relay then also passes each receipt on. Which of its limits binds is not known.
- The sweep writes a thirty-second of the scattered tables each second. By estimate that takes over again at some ten million unexpired reports, and would then need levels.
- One thread still opens each report's body, and stores it. The profile is flat, with a sixth in copying and comparing keys.
- A stalled consumer's events go into blocks, at ten writes a byte. A new link reads all held receipts, and names only 20,000 edges as kept.
- The library and `recv` have no window, since a phone's `sync` collects before anything reads.

## Review

On real processes, with debug builds, two or three senders and one or two consumers, nothing was lost:

- Of 48,000 reports, both consumers got all through kills and second processes while batches were in side files.
- A gateway that was killed with a side file could be copied and opened, or wiped. The wipe left an empty folder. No file had a confirmed report's text three seconds after the last confirmation.
- With its side file deleted, a killed gateway rescued itself, gave a `damaged` notice, and got all 16,001 reports.
- With 4,000 reports held at the relay, an urgent one passed, an order went out, and `/readyz` stayed ready.

A full disk, a copy of a running gateway and a wipe under it lost nothing either, but no side file existed at those moments, so they prove little. Over 20,000 edges were not tried. Reading found [room that is not held](bugs/phone-1252-no-room-held-for-carried-records.md), and that an edge whose lead is spent is held like any other, which the manual now says.
