# Members who have not joined slow everything that their lead sends

**Open.**

**Found by** a tester of the clients.

**How it shows.** With 700 valid orders waiting for 900 members who have not joined, a `send` to somebody else takes 20 s and more.

**Cause.** Every Welcome, every order and every reload reads and decides all 630,000 waiting copies (`outbox/placing.rs`, `parts.rs`).

**Not tried.** No fix was built. One was dropped on paper: storing for each name how far its copies are known to wait for a join. Every expiry would still have gone through them all.
It needs an index of waiting bundles by expiry, and a pass that stops at a name's first copy that waits for a join.

**Test.** The scene `test_members_who_have_not_joined_slow_nothing`, which is expected to fail.
