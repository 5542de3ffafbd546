# A pending cancellation did not go with the next connection

**Found by** an independent tester of the clients.

**How it showed.** An order was cancelled with no coverage. The phone then had a whole, healthy `recv`, and the recipient still got the order. With 1,500 cancellations, `sync` returned when 1,000 were blocked.

**Cause.** Nothing that decides when a connection has done its work looked at cancellations. The link closed while they waited for an acceptance, or for their next turn.

**Fix.** A round now goes through every request, in batches that stay within the relays' pace, and `sync` lasts until all are answered or two whole rounds have had no answer.
The wait for an acceptance went with the [other fix of cancelling](truth-3-cancel-blocked-nothing.md), which had left this part alone.

**Test.** `a_short_connection_lasts_until_every_cancellation_has_had_its_chance`.

**Cost.** While a cancellation is pending and a custodian is away, each `sync` takes about a second longer.
