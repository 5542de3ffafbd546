# A new phone on a suspended edge missed mail

**Found by** an independent tester of field use.

**How it showed.** After `suspend --edge hq:ana` and `device replace ana`, a send to `ana` failed, and an order left her out with exit 0.

**Cause.** Relays know a suspension by the grant, so the new phone got none. Senders then did not know that it existed.

**Fix.** The new phone gets a *dormant* grant, which has no term and so opens nothing on any relay. It tells senders of the phone and of the edge's end, and their bundles wait in the outbox.
The earlier grant still speaks for the edge, and the resumption gives the dormant one its term.

**Tests.** `a_new_phone_on_a_suspended_edge_is_known_to_its_sender_and_gets_nothing_until_that_is_resumed`, and the regression scene.

**Wrong turns.** Two designs were dropped on paper. A real grant with a suspension of its own can reach a relay before that suspension, or outlive it in a restore. A start far in the future would have confused phones, which order an edge's grants by their starts.

**Cost.** The sender hears that the grant has lapsed, and only `why` says that the edge is suspended. A sender on 0.3.0 keeps what it sends by name, but still leaves the phone out of orders. A send to a new phone on an edge that is held, and not suspended, still fails and says so.
