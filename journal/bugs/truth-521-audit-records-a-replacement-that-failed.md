# truth-521: the audit records a replacement of a node that failed

**Found by** an independent tester of the operator's tools. Rank 3.

**How it shows.** `authority replace` is run before the new node, or with a mistyped zone. Nothing is replaced, but the audit has `authority replace`, with no mark. In the first case it has an entry for each try, 275 in one command's 30 s. Relays keep each for good.

**Cause.** `pass_to_node` logs the entry before the node is asked.

**Fix.** The command first asks for the checks alone, which change nothing and are not audited. It repeats that until the new node answers. The entry now names the node's key.

**Dropped on paper.** To log the entry afterwards would let a replacement go unrecorded if the leader died in between.

**Tests.** The scene marked truth-521.

**Cost.** One more request. A replacement that is cut short after its checks still has an entry for each try, and so has each try of an older command.

**Review.** Replaced the leader of a network on 0.5.0 with the new command. That works, but such a leader takes the check for the deed, and so audits it twice.
