# A restore goes on only without relays that it does not need

## The problem

`authority resume` could forget a committed revocation ([restore-170](bugs/restore-170-resume-forgets-a-revocation.md)) and confirmed joinings ([truth-150](bugs/truth-150-resume-goes-without-an-unnamed-relay.md)), while it said that the others had every change.
Four of the nine seeds that failed among 55,000 at `d4396040` were this one bug. In each, one saver was back on an old disk, the other was away, and `resume` showed no partition at risk.

| seed | how it showed |
| --- | --- |
| 882054409 | "There is no revocation 8". A relay had handed a bundle over 10 s after the commit |
| 882009989 | Two bundles were handed over 7 s after the commit. The absent relay then refused every checkpoint |
| 882005145 | The absent relay returned with other revocations under the same numbers, and refused every checkpoint |
| 882025561 | The revocations were all there, but relays no longer knew a phone |

The [blackout's wait](blackout.md) already knew that a relay which has restarted proves nothing. A closed log had rules of its own, and three ways past a relay. Only the first was known:

1. `resume`.
2. A write-off, which needed no root key once half of the relays had answered. Revoking the relay did the same.
3. `rotate-key --retire-older`. It opens nothing, but the late relay's revocations are no longer believed.

## Options

| option | why, or why not |
| --- | --- |
| Count a restarted relay in `partitions_at_risk`, and warn | `--yes` passes a warning, and the thief collects |
| Keep the agreed names in the log | A new format, and it mends truth-150 alone. Agreeing to a name says nothing of the others' disks |
| Adopt what the returning relay has | The thief has collected by then |
| **One question, asked wherever it matters: which unheard relays are *needed*?** | Chosen |

A relay is *sure* if this boot has had a lease and a whole feed. Unheard relays are needed unless half of the witnesses are sure, and all but one keeper of each partition.
While any is needed, the log does not open, `resume` is refused, no key is changed, and writing it off takes the root key. The answer is worked out from the present reign's hearing each time, so an earlier `resume` covers nothing that has happened since, and the log's format stays.

A lease alone would do for revocations, but a relay on an old disk gets its lease before its cards. So the Hello has a new flag for that. A relay of 0.4.0 lacks it, and counts as fed.

## What it costs

- With three relays, a restore while one is down and another has restarted now waits for the first, or for its write-off.
- `resume` used to offer to go on without two custodians of a partition, and warned of lost devices. That is refused now too. Only a write-off gives up anything confirmed.
- A test and a scene had killed relays only to keep a change from them, and then resumed. They now cut those relays off.
- The authority grew by about 50 lines. We had hoped that it would shrink.

## The simulator

The four seeds pass with the change to the product alone, and in each `status` names the needed relay. Its operator now also retires keys as the command does, past the number in the `.epoch` file.
Before, two resumptions could make two keys of one epoch, which we take to be why a returning relay refused checkpoints for good.

Of 4,115 fresh seeds with a restore behind a revocation, which resumed 169 times, two failed. Both fail without the change too. One has no restore before its failure.

**A damaged list** (seed 9305737). Rot had cut one relay's revocations from 14 to 6, and left its checkpoint, the latest of all. What the latest list lacks counts as never committed, so a committed resumption was emptied, and the phone stayed suspended.
We first suspected the restored log's own list. A list that is shorter than its checkpoint says now goes last.

**A report that was right** (seed 882033979). It counted 17 bundles as never handed, where the check knew of 16. The sender had queued 17. The first expired before the recipient had joined, and so got a number but no header, as the protocol allows.
The check counted only headers. It now also counts exactly the numbers that the edge's first header passes over.

## A second reading

Revoking a relay still got past the rule where only a partition needed it, as with nine relays of which one had restarted: the partitions' half passed over every relay that is no longer served. It now passes over only those that are written off or removed.

## What is left

Relays that are rolled back with their memory pass for sure. The model in `tests/restores` has no old disks, so only the logic tests and the simulator cover this rule.
