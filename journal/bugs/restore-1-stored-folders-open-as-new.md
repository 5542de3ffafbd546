# Stored folders opened as a new network

**Found by** an independent tester of the operator's tools.

**How it showed.** All three nodes started from the copies that the manual says to keep, while the relays were down. The first operator's key,
long revoked, added an admin and ran a roster. When the relays came back, the twins from that roster kept the names. `revoke --device ben`
committed, and ben's real phone collected.

**Cause.** A node knew that the network had had relays only from `in-use.toml`, which it writes later than the copy is made. No file can
settle this: whatever a new folder holds, its copy holds too.

**Fix.** A log without a placement now counts as lost. It serves `status` and nothing else until a relay shows a placement, or the root key
says `postern authority found`. That word lives in the memory of the running nodes, which pass it on in their probes and drop it at the first placement.

**A design that was dropped.** The first idea was an entry in the log that says "founded". But a folder that is copied a minute later, or a backup from before
the first relay, would then open as new in the same way. The test plays both copies.

**Tests.** `restore::founding` in the authority's logic tests.

**Cost.** One more step in a first deployment, to be repeated if all three nodes stop before each zone has a relay. A network that
release 0.3.0 set up and that has no placement yet needs the step too.
