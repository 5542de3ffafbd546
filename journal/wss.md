# Browsers and strict networks: the relay ends `wss` itself

**The problem.** A secure page can open nothing but `wss`, and many hotel and corporate networks pass only HTTPS, or only what goes through their proxy.

| option | verdict |
| --- | --- |
| A web server or a gateway in front of the relay | It holds bytes that the fence cannot take back |
| A second port | The nftables rule, the addresses that the authority signs and the operator's firewall would all need it |
| Frames straight in the WebSocket | A browser cannot show a raw key, so it needs a new proof of identity, and the certificate becomes part of the trust |
| WebTransport | The fence knows only TCP. Not tried |
| **The link unchanged, in a WebSocket, on the same port** | Chosen. A ClientHello that names `http/1.1`, or no protocol, gets the certificate |

## What had to be kept

**The fence's count.** `Link::unconfirmed` allows for one record that has left in part. With two layers whose records end in different places, one byte opened 20,152 plain bytes, more than that allowance.
So an inner record is 64 bytes shorter here, and is one frame and one outer record. The fence's tests now have thieves on TLS and on Noise inside `wss`, at every pace.

**The pass.** A caller is sorted twice: by its ClientHello, and by its first message inside. Nothing can be shown before the outer handshake, so that is paced, in a lane of its own, and a good pass or a valid card gives the turn back.
4,000 reconnects in a row took 5 to 6 s, where the pace alone would allow them in 30 s. A flood of `wss` handshakes still delays browsers, and no native phone without `wss`. A session ticket could carry the pass, which was not tried.

**No file on the serving thread.** A thread with its own descriptors reads the certificate every second. Only the supervisor refuses a bad one, since a worker that the timer killed during a renewal must come back.

## Smaller choices

- `tungstenite` parses the HTTP and the frames' headers. Its `WebSocket` gathers whole messages and keeps buffers for each link, so payloads are streamed past it.
- A native dialler takes any certificate. The link inside proves the relay's key, so checking would protect nothing, would need each platform's roots, and would fail behind firewalls that inspect TLS.
- `HTTPS_PROXY` is not read, since that would reroute programs that work today. Nor does a device fall back to `wss` by itself.
- A relay cannot lower a browser's segment size, which is settled before it knows who calls.

## Costs

| | plain | `wss` |
| --- | --- | --- |
| Server's CPU for a reconnect with a pass, P-256 certificate, resumed (test build, busy machine) | 225, 229, 247 µs | 587, 608, 674 µs |
| Relays' serving threads, to hand over 50 MB (release build, busy machine) | 99, 109, 155 ms | 92, 129, 152 ms |
| Bytes for `recv` of one order, with one small certificate | 1.1 KB | 3.4 KB |
| The same at 2.4 kbit/s and a round trip of 1 s, behind a proxy (one run) | 7.4 s | 17.3 s |

At first the dialler offered rustls's default post-quantum key on the outside too. That made 5.4 KB, and at 2.4 kbit/s the device lost patience and dialled two rivals: 35 s and 14.8 KB. Browsers still offer one.
