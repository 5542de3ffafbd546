# custody-62: a sender stayed with a relay whose disk hung

**Found by** an independent tester of the core.

**How it showed.** Each `sync` ran out of time and no outcome came, though two other custodians had the receipts.

**Cause.** The sender's home relay could not read the receipts that it owed, and went on answering pings.

**Fix.** That of custody-60: a relay that cannot read turns phones away, and they go to another custodian.

**Test.** The scene `test_a_sender_leaves_a_hung_disk`.

**Cost.** The first phones to meet the fault wait 10 s.
