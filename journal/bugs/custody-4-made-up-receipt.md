# One relay's made-up receipt deleted all three copies

Its checks have since [given way to tags](../receipt-tags.md).

**Found by** an independent tester, who followed up a limit that the journal admitted.

**How it showed.** With one relay's key, a receipt whose signature was zeros freed a bundle at every custodian. The recipient heard *caught up*, and the edge's next bundle never came either.

**Cause.** No relay checked a receipt's signature. A device's link vouched for its own receipts, and peers were believed.

**Fix.** Every receipt that is news is checked against the recipient's key before it is stored: from a peer, in a merge, and from the device. The last is needed too, or a phone could make
its own relay free a copy that the other two keep. A receipt whose key is not known yet waits for a later merge.

Turning receipts down had a trap. A peer that holds forged ones, as any relay of 0.3.0 may, sends them again in every answer, and 4,096 of them fill an answer. No merge with it would have ended.
The asker now lists them in its summaries to that one peer.

**Tests.** `forgeries::` in the relay.

**Cost.** One Ed25519 check for each receipt at each of the three custodians. A receipt covers a whole batch of one run, so this weighs most where each bundle is collected by itself.
Forged receipts that a relay stored before the upgrade stay on that relay.
