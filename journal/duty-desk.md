# The duty desk

## The problem

A trial as a relief organization of 5,000 found that Postern carried everything and still could not be adopted. Each officer was a device, so only the one who had sent an order saw its acknowledgements, and a report to one officer was hidden from the next shift. A worker could not call for help.

The desk had to share one history among officers, encrypted and searchable, with 40,000 phones and a million messages: each page in 0.3 s, and a report in 0.5 s.

## Where the history lives

| option | for | against |
| --- | --- | --- |
| SQLCipher, with FTS5 | Queries and the index are SQLite's, and memory stays small | Cargo unifies features, so every device's store in the workspace would become SQLCipher too. It links the system's libcrypto, beside `aws-lc-rs` |
| An encrypting VFS under SQLite | The same | A page cipher of our own, and `unsafe` code |
| Sealed rows, with keyed hashes of words as an index | Small memory | The disk shows which messages share a word or a sender, and how common each is. It finds no part of a word |
| **A log of sealed facts, and everything else in memory** | The disk shows only times and sizes. Backups and the standby copy sealed rows. No new dependency | Memory and the start grow with the history |

The first three were not built. The floor decided: a million messages are about 120 MB of text, which `memmem` reads in tens of milliseconds, so no index is needed for 0.3 s.

The log also gives the rest its shape. An officer's act is one fact, on the disk before her answer, and threads then do at the gateway whatever the facts leave undone. There is no other state to recover after a kill. An erasure is a fact too, so the standby erases the same records.

The first run of `bench/desk`, with a debug build on 8 cores, missed. Medians were 0.45 to 0.5 s for any page with 40 orders to everyone, 1.0 s for the positions, and 0.5 s for a search through everything. The search had been the worry, but most slow pages came from counting 1.6 million copies for their bars. Each bundle now keeps its counts as they change. The plot set a colour for each point, and now draws each colour once and each pixel once.

The second run also had the desk's crate optimized, so it does not tell those gains apart. The pages with fleet orders fell to 0.21 to 0.25 s. The positions stayed at 0.9 s and the whole search at 0.6 s, so both still miss, and the floor above was a wrong guess for this layout. Neither has been profiled. The search takes 0.6 µs an entry whether optimized or not, which suggests a cache miss for each text, since each is an allocation of its own. The next things to try are one buffer for all folded texts, and positions that are kept with their people and sent without a `Value` for each.

## Sending once

An order's part is *waiting*, then *offered*, then *sent*. The fact *offered* is written before the call and only after the gateway has answered another, and it carries the ticket when failover is on. Without it, taking back an order while the gateway is down had no true answer: the only way to learn whether the gateway has a bundle is to repeat it, which sends it.

Outcomes and acknowledgements can come before *sent* is stored, so states are kept by bundle and not by order. No event tells who a mission's recipients are, or that relays have accepted a copy, so the desk polls for both. Lists and events overtake each other, and a state gives way only to one that is at least as settled.

A first draft spared only an unsent order's own record from erasure. After a restart it would have lost its *taken back*, and gone out. An order now keeps all its facts.

Stops were first asked for with `wait=0`, once a second. After a takeover one stayed *pending* for good: each call asks the relays anew about a copy whose fate is unknown, so a call that does not wait never hears the answer. Stops now have a thread of their own, which can wait.

While the standby is down, orders still leave. Waiting would have made the standby a second thing that can stop an answer to an SOS. The price is that after a takeover such an order is missing from the history.

## The login

"The browser stores nothing" rules out cookies, so a login is a bearer token in the page's memory, and a reload ends it. That also leaves no other site anything to ride on.

OpenID Connect normally ties a login to its browser with a cookie. Two ways without one:

- The page polls the server while a second window visits the provider. Whoever starts a login can then send its address to an officer, and collect her session. Rejected.
- **The second window hands the code to the page over a `BroadcastChannel`.** The page adds a secret from which the state, the nonce and the PKCE verifier derive. The server remembers nothing for strangers.

The provider's own cookie would let a laptop's finder in, so the desk sends `prompt=login` and checks `auth_time`.

The tests have a small provider of their own, which can sign false tokens. A login in Chromium also worked against `oidc-provider` 9.17, which asked for the password again each time.

`openidconnect` adds 27 crates, among them second versions of `rand`, `thiserror`, `base64` and `itertools`. It also turns on features of `subtle` and `getrandom`, so `rustls` and all above it are built once more in each existing tree. Checking ID tokens by hand on `aws-lc-rs` would have cost no build time, and would have been security code of our own.

## An SOS and an officer's missions

An SOS must ring on every screen, and a login can be limited to missions. Showing it whole to everyone lets any lost laptop read names and positions. Hiding it leaves it unheard when only a limited officer is awake. So it rings everywhere, and outside its missions shows only as a count.

A full disk would have silenced it, since nothing shows before it is stored. The desk then reads on without confirming, and shows calls for help from memory. The test of that found a fault of every server: with its log on the full disk, `tracing` complained with `eprintln!`, which panics.

## The message format

Release 0.6.0's app shows only `text` and `ask_ack`, so an SOS, its taking up and a check-in each begin their text with a caption in no language. An SOS always asks for an acknowledgement, so an old app's lead is called by it, and her plain `ack` takes it up. A position that cannot be read is dropped by itself: with a strict parser the whole SOS would have shown as a line of JSON, and rung nowhere.
