# Public-key work once a run

Each bundle cost its recipient an Ed25519 check and an X25519 agreement, and its sender as much. That was half of the devices'
time in the drain below. [protocol.md](../docs/protocol.md#sealing) has the construction, and [its argument](#why-it-is-safe) is below.

## What it costs

`cargo run --release -p postern-seal --example runs`: 256-byte payloads, the least of 1,000 samples. The machine was busy with
builds, so the times are a guide. Bytes count the frame and the body's tag, but not TLS.

| form | bundles a run | µs to seal | µs to open | bytes on top, to a device |
| --- | --- | --- | --- | --- |
| 0.1.0 | any | 45.5 | 58.0 | 269 |
| Now | 1 | 43.4 | 56.1 | 275 |
| | 2 | 29.7 | 34.8 | 214 |
| | 3 | 20.6 | 24.0 | 193 |
| | 10 | 8.6 | 8.4 | 165 |
| | 256 | 3.1 | 2.0 | 153 |

A run of one has 6 bytes more than in 0.1.0: those of `queued_after`, which came before this change. 170 bytes are met from runs of 8.

`cold` at scale 0.04 with 8 s of reconnects and no sends during `rest`, on four driver threads. The three ran side by side, once, at a load of 70
on 32 cores, and only 120 phones reconnect. Much else has changed since 0.1.0, and the two newer builds had no link-time optimization.

| build | devices' CPU, whole run | of it signing and key generation | other curve work | reconnect p50, p99 |
| --- | --- | --- | --- | --- |
| 0.1.0 | 23.1 s | 4.1% | 52% | 253, 1,027 ms |
| Now | 8.9 s | 1.4% | 5.9% | 64, 496 ms |
| Now, with `--restart-after 3` | 9.2 s | 1.6% | 9.3% | 64, 229 ms |

Runs of three would give several times that 9%, so the fill's runs were longer: an online sender restarts only once all is answered. The first table is the better guide to short runs.

## Choices

**A ratchet, not a renewal every ten minutes.** A backlog gathers over hours. With a renewal by the clock, a sender of one order a quarter of an hour
would have an opening for each, and nothing would be saved. A step costs one HMAC, needs no timer, and protects each bundle at once.

**Stretches of 256.** They bound the steps that a recipient takes from nothing, and what a look at a sender's memory opens later.
The step follows from `seq`, so it takes no byte. The price: a new process opens a stretch's last envelope in 152 µs, where 0.1.0 took 58.
That is paid once an edge.

**The opening: repeated or once.** Repeated in every parcel, a backlog has 275 bytes on top. Leaving out only the opening would give 179, which
misses 170, so the run's other constants go too: 153. On disk and between relays it is repeated. Storing it once was not built: it would save at most
121 of the 518 bytes of a 256-byte bundle's envelope and body, and expiry, merges, receipts and the cleaner would each have to keep a run's
opening alive for its last bundle. The envelope is as long as before, so nothing there got worse. Uploads are not abridged either.

**The library.** rustls's HPKE has no exporter. Sealing a random secret with it would add 48 bytes to each opening.

| a run of one | µs to seal | µs to open |
| --- | --- | --- |
| 0.1.0 | 42.5 | 54.5 |
| The `hpke` crate as it comes | 87.7 | 84.6 |
| With X25519 from `aws-lc-rs` | 41.8 | 53.9 |

Its X25519 is half as fast, and it derives a public key twice. `kem.rs` plugs the other curve into its `Kem` trait. That uses items that the crate hides from
its documentation, so an update may break the build. The crate's own KEM and `pyhpke` both check it. `hpke-rs` was tried as a second
implementation for the Rust tests, and dropped for the 600 lines that it added to `Cargo.lock`.

**Relays** turned out to verify nothing: neither envelopes nor receipts. They go by the key of the connection, so they needed only to abridge.

**Receipts are not deferred.** They are already batched: one for each run in a poll. One takes 8 µs, against 72 to open a run of three, and all
signing is under 2% of the devices' time above. To sign after *caught up* would take a second commit of the device's store, for the serial,
and a phone that hangs up at once would collect the same again. That was not built, so its gain is only bounded by these figures.

**P-384** was in TLS. rustls sends a second key share for the first classical group of its list, which is P-384, and no relay picks it. A debugger
found it at the first breakpoint. Clients now offer only the hybrid and X25519, whose share is part of the hybrid's. Servers accept what they did.

## Found on the way

- Payload keys came from a seeded stream in memory. Two copies of a running machine drew the same key, and used it with the same nonces for different
  payloads. And that stream's state gave every earlier key. A key now comes from the system's generator, and from the payload too.
- An envelope for the wrong sealing key used to be *unopenable*. Now nothing in it can be verified, so it is dropped as a forgery, and holds up its edge
  until it expires. Only a faulty sender makes one, since cards are signed.

## Why it is safe

This is the argument for version 3 of the envelope. It rests on Ed25519, on HPKE's exported secret being known only to the two ends, on HMAC being a pseudorandom function, and on SHA-256.

| claim | why |
| --- | --- |
| Relays cannot read | A wrapped key is masked with a value from a secret that only its sender and recipient can derive |
| Relays cannot forge | Anyone can make an HPKE context, but only the sender can sign its `enc`. Without that context's secret, a tag is a guess at 128 bits. The tag covers the header, the wrapped key and, by its hash, the body |
| Nor can another recipient of the bundle | It learns the payload key, but each edge has its own secrets, and another body has another hash |
| Nothing can be moved, reordered or replayed | The signature and `info` name the network, grant, run and stretch, and one key each. The tag covers the position, and a recipient takes each position once. Unpacking a parcel wrongly only spoils its tag |
| No key and nonce repeat | A restored backup has no secret, so it makes a new opening. A copy of a running machine has the secret and the position. But the mask depends on the body's hash, so the same mask hides only the same key. It may also draw the same random bytes, but then a payload key repeats only with the same plaintext, which gives the same body |
| A stolen sender cannot open what it has sent | Secrets lead only forward, and each is erased as it is used. The payload key goes once no recipient's copy is still queued |
| A bundle id has one payload | The commitment binds the body to one key. Breaking it takes about 2^64 hashes, as does giving two bodies one id |
| Each envelope stands alone | It carries its opening, and its step follows from its header. Relays store and copy it whole |
| A shrunk envelope gives no way to the body | The recipient can derive the mask, but has only a hash of what it covered |
