# Urgency: a bounded lead for an edge

An order behind a large download took 552 s, and every wake asked for high urgency, which push services punish. [The manual](../docs/device-library.md#urgent-bundles) has the result.

## Where the mark goes

Only the last was built.

| option | outcome |
| --- | --- |
| A lane with its own positions | A "stand down" could pass the "advance" that it revokes |
| In the body | Relays cannot hurry it, and a second, open mark could differ from it |
| A header flag | 0.4.0 refuses it. Senders would go by the recipient's card, so an old phone's orders would not be hurried, and a relay could strip the mark by withholding a card |
| The top bit of the sender's epoch | Every epoch is 1, nothing reads the byte, and 0.4.0 carries it and covers it with its tag. It is part of the scope, so each change between urgent and ordinary costs a new opening |

## A fair share

Strict priority lets one sender starve the rest, and a weight of four gives it four shares for good. A *lead* gives it a constant: 256 KiB out of turn, and then equal turns.
At the phone's link the lead is renewed when the mailbox has been sent whole. Renewed by time or with each link, it would be all that a phone on a small budget ever gets.
Between zones a link can be full for hours, so there it is renewed by time, and a sender's urgent line takes the turns of its ordinary one.

## The buffers decide

At 50 kbit/s, 5 s are 31 KB. Windows of 20 KB kept two chunks on the link, which is 5.3 s before headers. The floor with chunks of 16 KiB is one chunk and a round trip, 3.4 s with the order itself.
A window of one chunk would idle for a round trip after each. Counting the bytes of a half-arrived frame needs the transport, and a browser's tells nothing. So `spacing.rs` times the last chunk, and frees the next a round trip and 0.3 s before the present one should end.

Going up, a new position first needs a pong, which waits behind a chunk. Meanwhile the file would send another. So the window is reserved until the pong is back. That costs the file a round trip for each order.

`bench/urgent/run`, in the dev profile on a busy machine, with 12 orders a run. [Performance](../docs/performance.md#urgent-orders) has the rest.

| scene | urgent, three runs | ordinary, one run |
| --- | --- | --- |
| `upload`, 500 ms | 1.2 to 5.0 s; 85% of the link | 3.2 to 7.7 s; 89% |
| `backlog`, 500 ms | 3.0 to 4.6 s | 3.0 to 5.1 s |

An edge without a backlog already had every second turn, so on the way down the mark gains little for one short order. It gains where its own edge has a backlog. The spacing was not timed alone.

## Wrong guesses

- **"A slow link has a slow handshake, or else TCP's slow start bounds the first burst."** With a round trip of 20 ms the link got no credit until its mail had shown its speed. By then the buffers held 55 s, and the first orders waited that long.
  Now a connect of 15 ms brings a first window, which is lifted if it comes at once. The longest wait fell from 57 to 5.6 s.
- **"A ticket can end in an optional field."** One that had lost its last character was then whole, and not urgent.

## Left open

- A slow link behind a proxy on the phone's own machine still gets that first burst, unless it is of a file.
- An order from a second process has its own connection, whose handshake waits behind the first one's chunks.
- A wake still waits a second for a receipt, or an order to the fleet would call every connected phone.

## The lead in each queue, as of 0.5.0

| queue | the edge goes ahead of | until it has had |
| --- | --- | --- |
| The outbox | Its sender's other edges and files | No limit |
| A link between zones | All bodies over 4 KiB. Shorter ones never wait | 256 KiB a minute, for each sender |
| A relay's disk, and the phone's link | Other mailboxes' backlogs, other edges and files. After each 64 KiB, another edge gets one turn | 256 KiB, or the first turn of 16 connections, since the mailbox was last sent whole |
| Wakes | Calls that have waited under 2 minutes, and the quiet after a call | One call. The next waits 5 s, which doubles up to 5 minutes while the phone stays away |

It cannot pass what is already on the link: about one chunk of 16 KiB, or 20 KB of short bundles.
