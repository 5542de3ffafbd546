# Floors, and placements that the nodes sign

## Problem

[Most nodes signed each lease](countersigned-leases.md), but only its nonces. All else rested on the signing key, which every node and backup has. Three tests showed it: a seized leader left a revocation out (restore-161),
the key alone made a placement (restore-162), and such a placement outbid a node's replacement (restore-163).

## The design

Every countersignature also covers the signer's *floor*: the number and running hash of the last revocation that it knows as committed. A relay counts the signature only if its own list has that hash there. And a placement is one more thing that is countersigned.

| question | options | chosen |
| --- | --- | --- |
| What a follower vouches for | The whole checkpoint: a second round trip. The leader's claim, if it matches: a follower lags by one message, so it would refuse or wait. Or its own floor | The last. It neither waits nor refuses, and a lease takes no longer. The relay compares |
| Committed, or logged | A restore may renumber what is only logged | Committed |
| Where the floor lives | In the log's state: a leader replaces that with a snapshot, or makes the node set its data aside. Outside `data`: a wipe would no longer give a clean node. Or in a file of its own in `data` | The last. It follows the log only while that extends it |
| A floor that the network has truly lost | Never go on; a timeout; a new command; or a later signing key voids it | The last, since that is the root key's word already |
| Where a placement's signatures go | Beside it, made after the commit: a new field in logs, backups, peers' frames and patches. Or inside, made before it is logged | Inside, as the last field. It costs a placement one round trip between nodes. `KeyRing::open` checks them, so no caller can forget |

**What the first draft missed.** A seized leader need not get past the follower's floor. It can replace the third node with one of its own, and then has two signatures. We thought of asking for the root key in `replace`, which breaks every runbook,
and of refusing to drop a node that still answers, which forbids replacing the seized one. But the honest follower must sign that step, and that signature has its floor too. So a relay keeps the floors of the steps that it has walked, in `nodes.toml`.
It keeps all of them: the highest could be the thief's, on a forked list.

We first checked floors before comparing the relay's list with the checkpoint. A relay that had forked under a retired key then never learnt that, and refused leases for good. The simulator found it.

**A snapshot is the leader's word.** The floor first followed any state that had its hash in the right place, or a later signing key. But a snapshot brings its own root key, and its hashes lie beside the revocations, unchecked.
So a seized leader could void a floor with a key under a root of its own, or move it to a fork. The floor now follows only a state under the genesis' root key, along hashes that the node has computed itself.

**So is a rotation.** At first every later signing key voided the floors. But the leader gets that key first, and a rotation is the very thing that operators do when they suspect a node. Now only a card that says so voids them, and `rotate-key --accept-lost-revocations` alone makes one.
We did not let the command decide from `status`, since a seized leader writes that too.

A restore also took a relay's placement on the signing key's word, and the true nodes would then have signed its successor. It now asks for the chain (`KnownNodes::may_follow`).

## What three nodes cannot do

- **A liar and a laggard.** A revocation commits on nodes A and B while C is away. A is seized, and leads C. C's floor is true and old, and to a relay that is the same as B being down. Two majorities of three share only one node, and here it lies.
  It takes four nodes and three signatures, or no delivery while a node is down. A folder from before a replacement is such a laggard too: it follows the replaced node if that still runs.
- **What an admin can do.** The leader alone hears operators, over TLS, and turns requests into changes. It can log a resumption, a grant or a relay of its own, or say that it has logged a revocation.
  To stop that, operators would sign requests, every node would run every handler and the planner, and commands would wait for two answers. That is Byzantine replication.

## Tests

The three tests that were expected to fail pass. In the relay's rig the stand-in nodes now sign with floors, as `Authority::countersign` does. `a_leader_that_replaces_a_nodes_log_does_not_lower_its_floor_but_the_root_key_can` shows the node's half.
No lying Raft node was built.
