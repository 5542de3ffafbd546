# file-570: a restored phone can miss a file whose slip no disk had synced

Open. **Found by** the simulator, in seed 5710010519 of 11,000 with a restored phone.

**How it showed.** Every relay's disk hung. A phone read a bundle, left its slip and signed. It was restored, and reminded of that receipt. Then every relay lost power, and with it slip and receipt. The phone had passed the bundle for good and told of it as `restored`, so nobody asked for the file. Its sender shows it as *accepted* until it expires.

**Cause.** A bundle's receipt goes right behind its slips, and does not wait until two zones have them. Only a gateway with failover waits.

**What would end it.** Neither was built.

- Every receipt waits for its slips' answer. Each short call with a file then takes a sync longer, and with one zone left such an edge is not signed for at all.
- A relay reminds only of receipts that it has synced, since the slip is earlier in its log. A relay whose disk hangs could then serve no restored phone.

**Test.** `a_phone_that_is_reminded_of_a_bundle_finds_its_slip_after_a_power_cut`.
