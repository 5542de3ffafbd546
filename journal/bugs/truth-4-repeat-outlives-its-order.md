# A standby's repeat outlived its order

**Found by** a review of the standby, which fixed the command and left the library. An independent tester showed it there.

**How it showed.** A standby repeated a keyed order through the library with the first validity. The recipient got it after its `expired` notice, and behind a later order.

**Cause.** The library knew only validities that count from the call. No copy of a folder can tell a repeat from a new order.

**Fix.** `send_until` and `send_to_mission_until` take a deadline, and refuse one that has passed. With failover on, `send`, `send_to_mission` and `send_all` refuse an idempotency key,
on the primary too. The command uses the same calls, so its expiry is now exactly the deadline.

**Test.** `with_failover_a_key_needs_a_deadline_and_no_repeat_outlives_that`.

**Dropped on paper.** A field in `Outgoing`, which would have broken every Rust program that sends.

**Cost.** A server that followed the old page, and passed the expiry less `time()`, is refused until it calls `send_until`. Keyed orders cannot be batched with failover on.
