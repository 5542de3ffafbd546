# Members who have not joined slow everything that their lead sends

**Found by** a tester of the clients.

**How it showed.** With 700 valid orders waiting for 900 members who have not joined, a `send` to somebody else took 26 s.

**Cause.** Every Welcome, every order and every reload read and decided all 630,000 waiting copies (`outbox/placing.rs`, `parts.rs`).

**Fix** (`outbox/parked.rs`). For each name, the store says how far its copies are known to wait for a join, and when the first of them expires. Those three occasions pass over them. Any other news decides them all again,
so a stale note can only put off the news of a failure, and lets nothing go.

**Tests.** The scene `test_members_who_have_not_joined_slow_nothing`, and `hubs::bundles_that_wait_for_members_to_join_cost_a_greeting_nothing…`, which counts rows.

**What is left.** Opening the store and each expiry still read every waiting copy, though they decide none. A new edition of all the grants decides them all once.
