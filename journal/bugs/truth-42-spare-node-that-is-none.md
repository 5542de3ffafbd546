# `status` promised a spare failure that the authority could not take

**Found by** an independent tester of the operator's tools.

**How it showed.** With the leader's disk stuck, or a firewall between the two followers, `status` said "All is well. It can take 1 more failure". The restart that the manual then allows stopped all delivery.

**Cause.** The diagnosis had only the leader's view of the others. It measured followers against its own saved index, so a stuck leader made them look well, and it never asked about itself. What followers saw of each other went only to their logs.

**Fix.** The lag is measured both ways. Each node's answer to a probe names the voters that it does not reach, and two followers that both answer the leader and miss each other for 5 s are `authority_nodes_apart`. Either fault leaves no spare failure.

**Tests.** The two scenes in `test_upkeep.py`, and two tests in `crates/authority/src/nodes.rs`.

**Not done.** A leader with a stuck disk does not step down. That would gain nothing: with it and one more node out, no majority can save.

**Cost.** One more field in a probe's answer. A follower that has just come back is missed until the next probe, so the 5 s begin again with each return.
