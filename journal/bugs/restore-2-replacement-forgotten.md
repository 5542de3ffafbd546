# A restore or a rollback forgot that a node was replaced

**Found by** an independent tester of the operator's tools, in five ways.

**How it showed.** A restored leader signed a placement with the replaced nodes, and relays dialled only those from then on. Two rolled-back nodes took a seized
one back, and gave it the new key. Stored folders waited for a replaced node for ever, or kept other members than the rest.

**Cause.** Three records said who the nodes are: Raft's log, `members.toml` and the placement. The first two were ordered by Raft's terms, which start again
after a restore, and the third was only ever written. `restore` even put each folder's own members under the backup's log id.

**Fix.** The placement is signed and numbered, and relays, backups and folders keep it already, so it became the record. A list of nodes carries its placement's key and epoch,
and the later wins. `replace` answers once most relays have saved it. A node that has started, or lost touch, asks any relay that claims a later placement to show it, before
the logic hears that relay and even before Raft starts. If it names other nodes, the node starts again. A log that names a replaced node then only follows, or is treated as a backup.
A leader signs no placement, and does not open, until its log names the present nodes.

**Designs that were dropped.** Believing a signed list at any time would let a replaced node, which has the signing key, name its own successors until the key is retired. So only a
node in doubt asks, and only relays that it knows. Changing Raft's members on the running nodes needs a majority of the old list, which two replacements take away.

**A mistake on the way.** Three of the first thirty seeds of the new test hung. Empty nodes had heard the replaced node first and copied its vote, and openraft founds no log on a node
that has voted. Where no log is left, votes are now dropped.

**A second mistake,** which one of the next 200 seeds showed. A log counted as outdated only if it ended before the roster's placement, and that was checked once. Two rolled-back nodes heard
of the replacement from the replaced node itself, under a placement that they had. They elected a leader, whose closed log then took the later placement and so never looked outdated again. The replaced node was back.
Now the terms count too, and a node in doubt checks all the time.

**A third,** from one seed of the next 200, on a crowded machine. A node's doubt was to end with the first checkpoint of a leader that had heard the relays. But replaying its own old log raised the
checkpoint too, so the doubt could end with the first election. Now only a checkpoint counts that comes after the leader's first entry. The scripted test of it failed in one run of six without this, since the fault needs a race on both nodes.

**Tests.** `recovery::` on real processes, scripted and seeded, and `restore::members` in the logic tests.

**Cost.** `replace` waits for one placement. After a start, a relay with a later placement dials twice. Two nodes that were rolled back past a replacement now need the third, as the manual always said.
A forged list can still be believed by a node in doubt: the manual's limits say when.
