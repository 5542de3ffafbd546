# Callers that nobody has authorized

## The problem

Anyone can make a key and finish a handshake. 0.1.0 gave a caller 30 s for its first frame, and counted only unfinished frames
against 128 MiB. So one whole frame lifted both limits, and whatever the logic kept of it was on nobody's books. 800 lease links
that each sent one `Hello` of 512 KiB were all open after 60 s, and the leader had grown by 427 MB.

Reading for the same kind found more:

- The schedule ranked a link by its ALPN name, so a stranger that said `postern-lease/1` was read ahead of devices, beside real leases.
- Only callers in their handshake made way when descriptors ran out.
- A relay passed a stranger's enrolment of up to 512 KiB on to the authority, over its own trusted link.
- The metrics port had no limit at all. The console had none on connections, and read 2 MB of a login.

## Options

| option | verdict |
| --- | --- |
| A timer and a size check in each protocol's logic | Six protocols, and the next one forgets. The relay had such a timer, and the authority had not |
| Count what the transport holds for a stranger now | Misses the frame that the logic keeps, which is the fault itself, and the kernel's send queue |
| Charge every byte in either direction until the logic trusts the link | Chosen. It needs no knowledge of what the logic does with a frame, and an honest stranger's exchange is a few KiB |

`Network::trust` existed, to raise the frame limit. It is now the one act of authorization.

**Who goes.** Dropping the costliest looked obvious, but under a flood of silent callers the costliest is the honest one, which has
said something. Dropping the oldest lets one large sender push out everybody else. So callers rank in steps of 32 KiB, and the
oldest goes among equals.

**A wrong guess.** With each byte read charged once, the leader still grew by 211 MB: a read buffer grows by doubling. Charged
twice, it grew by 133 MB, and no link was left after 30 s. One run each, debug builds.

## HTTP

`tiny_http` has no limits to set. `axum::serve` hides its connections. So `crates/http` has its own accept loop around hyper, which bounds
a request's head. A semaphore would let 128 silent callers block every scrape for 30 s, so the oldest gives way instead. Each connection
carries one request, since a deadline would otherwise cut a scraper's kept connection in the middle of a later scrape.

## Dialling

0.1.0 tried a name's next address only when the first failed, and a silent one outlasted the logic's patience each time. Addresses now race,
250 ms apart. RFC 8305 also asks for the two DNS queries to be awaited separately; `getaddrinfo` cannot do that, so a resolver that never
answers AAAA queries still delays a dial by its own timeout.

## Not covered

Strangers are not told apart by address. A flood of new connections shares the newcomers' slice of each turn with honest newcomers.
[Passes](tickets.md) have since put known devices ahead of it.
