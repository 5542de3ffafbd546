# truth-150: `authority resume` goes on without a relay that it did not name

Fixed: [a restore goes on only without relays that it does not need](../needed-relays.md).

**Found by** the simulator: seed 306712 on `b34ce479`.

**How it shows.** Two phones get a notice `cancelled` for a mission's order that nobody cancelled, and its sender hears *unknown*. Their joinings had been confirmed, and the restored authority has lost them.

**What we traced.**

1. Two of three relays have the joinings. The authority is restored, and one of the two returns on an old disk that it cannot notice. Only the other, west3, still knows.
2. The log lacks the relays' key. Until it has one, `Restoring::unheard` and `partitions_at_risk` count a relay that has only introduced itself. West3 does that, gives nothing back, and is cut off.
3. `authority resume` names only the third relay, with no partition at risk, and the operator agrees.
4. `Change::Resume` keeps no names. So once the keys are retired, the log opens without any relay that is silent by then, here west3.
5. The sender's grants lose the mission, so it blocks the order as for leavers. No relay knows of a leaving, so the notice says `cancelled`.

We first guessed that the joinings were still pending, and that the sender was at fault. They had been answered 13 ms before the restore, and the sender follows its grants.

**What it takes.** A backup that is older than the signing key, a `resume`, and a relay that falls silent between its introduction and its answers. To lose something confirmed, the other relay that had it must be unheard or on an old disk.

**A neighbour, only skimmed.** Seed 16555 also loses confirmed joinings, and their mission, after a restore, an old disk and a `resume` that showed no partition at risk. It may need no unnamed relay: `partitions_at_risk` takes a relay on an unnoticed old disk for a voice.

**What would mend it.** Keep the agreed names with `Change::Resume`, and wait for every other relay or a second `resume`. That changes the log's format. Naming every relay that has not given its directory back would name all of them before the key is in.

**Test.** `it_names_every_relay_that_it_goes_on_without_in_the_open_bug_truth_150`, in the authority's logic tests, is expected to fail. It shows steps 2 to 4, but not the loss.
