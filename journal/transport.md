# Transport: one mio loop, in place of a task for each connection

Since 0.7.0, the loop [lends its sockets to workers](workers.md), which encrypt and write.

## The problem

The fence needs an answer, between two steps of the relay's logic, to "what may still leave on this
connection?", and a way to discard it at once. With a task for each connection, both are messages to another
task that may be in the middle of a write. So every socket belongs to one thread, the same that runs the
logic, and `reset` is a plain call that has closed the socket when it returns. No tokio version was built:
this choice rests on that argument, not on a measurement.

## Decisions

- **Events are pulled.** A frame is cut from the buffer only when the node asks for the next event. So a
  hello can raise the frame limit for the frame behind it in the same read, and a link that the node resets
  yields nothing more.
- **Three classes, 2 ms each a turn:** leases, other links between nodes, and everyone else. With one queue, a
  peer link that carries the traffic of 10,000 devices would get the share of one. The starting design had a
  thread for renewals. It would not help: a lease may only be extended after the loop has fenced.
- **The listener waits in the same queue as the handshakes,** and a handshake gives way only after 2 s.
  With "the oldest gives way" alone, more than 2,048 honest devices that arrive together push each other out.
- **A short read ends the reading.** Edge-triggered epoll raises a new event for new bytes, so the read that
  only returns `EAGAIN` is left out. The end of the stream raises none if it was already queued, so after a
  hang-up the link is read until it gives 0.
- **A failed write does not end a link; reading does.** Otherwise a device that is still sending when it is
  dismissed would lose the dismissal that lies in its own receive buffer.
- **`unconfirmed` adds one TLS record.** A bundle's last byte can have left while the record that holds it has
  not, and the device could then open it later than the relay believes.
- **rustls's buffered API.** In 0.23.49 the unbuffered one still moves each record's plaintext through a
  queue of its own (`conn/unbuffered.rs`), so it would save fewer copies than it seems to. Read, not measured.

## Writes get a slice of time too

I expected "one write for each link with news, each turn" to be enough. But a read and a write cost about
25 µs together on this machine, however few bytes they carry, and a relay's frames go to *other* links than
they came from. Writing everything at once thus meant one system call a frame, even in overload. Now device
links wait in line for a 2 ms slice, and gather frames while they wait. An idle relay writes at once as before.

`cargo run --release -p postern-net --example echo_load`: one reactor, 10,000 TLS links on loopback, three
alternating runs of 3 s on a shared 32-core EPYC VM with a load average of about 8.

| | write everything each turn | a slice |
| --- | --- | --- |
| 256 B to random links, 80,000 in flight: frames/s | 35,000; 42,000; 36,000 | 208,000; 181,000; 246,000 |
| the same: CPU a frame, µs | 28; 24; 27 | 4.7; 5.4; 3.8 |
| the same: a lease link's worst round trip, ms | 16; 21; 16 | 7.5; 8.0; 7.6 |
| 1 KiB echoed, one a read: frames/s | 27,000; 28,000; 29,000 | 34,000; 32,000; 31,000 |
| 1 KiB echoed, eight a read: frames/s | 164,000; 164,000; 247,000 | 188,000; 186,000; 215,000 |

The gain needs more frames in flight than there are busy links. In both versions 10,000 simultaneous
handshakes took 220–290 µs of CPU each, delayed the lease link by 41 ms at worst, and left 8.4 KB a link.

In one of 17 such storms a link was reset during its handshake. The kernel's accept queue of 4,096 overflows in
these runs, so the likely cause is a ClientHello that waited more than 2 s to be sent again, and gave way. Eight runs
that logged displacements saw none, so this is not confirmed.

## Name servers that are out

A failed look-up dropped the name's last answer, so a leader's death during an outage of names stopped all delivery. The answer is now kept, and a dial waits 0.4 s at most for a newer one. An outdated address is safe, since servers prove their keys.
That is not enough for a relay that has only ever dialled the leader, so relays look every node up ahead. To keep answers on disk would also serve a process that starts during the outage, and is not built.

An address that connects and then passes nothing won every race. It now goes last in the next dial. To race whole handshakes would save that one dial, but cost a phone's bytes on every slow link.
