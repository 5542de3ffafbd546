# permit-68: a member's order arrived with no mission

**Found by** an independent tester of the core, once in 12,620 bundles.

**How it showed.** A recipient left the mission, the sender's phone was replaced as broken, and the recipient came back while connected. The waiting order arrived as plain mail.

**Cause.** While the recipient was out, the grant called the sender an outsider. The return opens the edge by a revocation, and the grant's next edition follows it. An order that its grant does not list waits for that edition, but one that an operator had released did not. The phone labelled it by the old edition.

**Fix.** A released order that its grant does not list also waits until the relay has the latest grants.

**Test.** A scene in `test_late_orders.py`.

**Cost.** Such an order waits for the next checkpoint after a revocation, and for a relay that is behind with its grants.
