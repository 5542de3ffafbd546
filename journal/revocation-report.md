# When a report may say "never handed"

## Clearances

**Problem.** Release 0.1.0 reasoned from each boot's memory ([below](#before-one-boots-memory)). On real processes, a phone that had never
collected got *unknown* after its relays' disks were replaced one by one. Five bundles that expired unread were "collected", since
a position stood for a count. A second revocation of one phone said 0. And the report named no bundle, so nobody could be warned.

**Chosen.** Before a release, two zones fsync "this boot may hand this device what was queued before T". [The manual](../docs/revocation-report.md) has the rules.

| option | verdict |
| --- | --- |
| One time for each device, merged by maximum | The starting design. Everything queued before a phone's last connection would be *unknown*, even with no fault. So a clearance names its boot and seat, and one that testifies is believed |
| Also compare the relay's clock with T | Not needed: only the bundle's signed time enters the proof. Without it a slow download never stalls, and a bundle that is dated ahead just raises T |
| Go by the time of arrival, not the signed one | Wrong. A bundle that a crashed relay handed over arrives again later at another |
| Write behind, under one clearance for a whole partition | No wait, but a crash puts every phone of the partition in doubt |
| Log every clearance at the authority | Two round trips, 670 entries a second for 40,000 phones, and a restore loses them |
| Ride on the mailbox comparison's frames | Renewals and live bundles need a frame of their own anyway. It goes in the same turn |
| A lone custodian stops releasing | Simplest, but 0.1.0 served phones with two custodians dead. The authority is the second zone then |
| A lone custodian releases on its own disk | One wiped disk then makes *never handed* wrong |

**Cost.** In the relays' rig a frame takes one step and a write two. A reconnect that needs a clearance has its first parcel after 4 steps and is
caught up after 4. One that is still cleared takes 1 and 2. So the first parcel pays a round trip and a write, and *caught up* only the write,
as long as the backlog fits the 256 KiB that are read meanwhile. On real processes on loopback, 24 phones each collected one bundle twice:

| `postern recv`, start included, debug build, load average 57 on the machine | first parcel: median, worst | caught up |
| --- | --- | --- |
| Needs a clearance | 161, 312 ms | 166, 323 ms |
| Cleared already | 127, 255 ms | 137, 257 ms |

That run is mostly noise, and the first of each pair was also the phone's first collection. It has not been measured between regions or at peak.

**Naming bundles.** A relay frees a bundle at its receipt, and its index has no ids. So the relay that hands it over logs 58 bytes, in pages that
never change and so merge by union. Pages stay in memory, under one budget: on disk alone they would keep every thin segment from being
dropped unread, and merges and testimony would need reads. Ids in receipts would be the thief's to leave out.

**Bounds.** Waiting bundles that no clearance covers are one count for each edge. With 3,000 devices, 2.06 million bundles waiting and 113,000 named,
the signed report is 24 MB. The leader took 2.3 s for it with a longest turn of 1.2 s, in a debug build on the same busy machine
(`scale::a_fleet_of_40_000_devices`). That turn was encoding and signing, which cannot be cut into steps: Ed25519 reads the whole text twice.
So the logic hands them to a worker, which is a thread in a node and a plain call in the simulator. On a quieter day the longest turn fell from 227 to 20 ms
(one run each, beside other builds, so only a guide).

**What the simulator found.**

- A lost request for a clearance was never repeated for a device that was caught up already, so its next bundle waited for good (2 of 1,500 seeds).
- I took any handover below the highest receipt for acknowledged, since old receipts are dropped. One on a restored sender's other branch
  then vanished from the report (1 of 3,000). Now only numbers that no kept receipt covers are taken so.
- The highest receipt's skips were applied to every branch. A handover that another branch's receipt called expired was then not counted as maybe read,
  or hid a missing name on another edge (3 of about 490,000).
- Relays with full disks dropped their pages, so a device could sign away as expired what it had been sent (1 of those). Pages now stay in memory then.

A test of another rule showed that a verdict on a blocked edge could overtake parcels that were still being read. The wait for a clearance only made that likely.

## A restore can lose a lone custodian's clearance

**Problem.** A lone custodian hands a bundle over and loses its disk, and the authority is restored to before the clearance. The report said *never handed*.

No trace of that handover is left anywhere. The survivors hold what they would hold had the phone never come. So of three wishes only two can be had: a lone
custodian releases, the report is never wrong, and *never handed* survives a restore together with a restart.

| option | verdict |
| --- | --- |
| A lone custodian stops releasing | Keeps the other two, but phones get nothing while two custodians are dead, which is far likelier than a restore |
| Other relays witness the clearance | A network of three has no others |
| Doubt only after an empty disk | An old disk loses it too, and looks like a restart |
| Doubt after every gap in the log | A power cut would then put everything in doubt |
| Doubt after a known restore, unless all three custodians ran on through the lost span | Chosen |

A restore is known if it came by `authority restore`, or if a relay in the hearing has a later checkpoint than the log. If the authority's disks are rolled back
unannounced, and the lone custodian's is lost, and no relay that is heard saw anything later, that is two zones' copies lost in silence, as with two custodians' disks.
The history checker waives its two-minute rule for an account in doubt after a restore, on edges that were in use by two minutes after it.

**A full disk** needs no veto on a clearance. The veto keeps one sender from crowding a disk. A clearance is one record for each device, goes to the
reserve, and is answered only once it is fsynced. With the reserve spent there is no answer, so it can cost time and never truth.

## The signed time of a sender that was long offline

**Problem.** The signed time allowed for the worst drift. After a day offline it was 864 s behind, so a bundle that came 10 minutes after the phone had left was *unknown*.

I had taken for granted that it must be a lower bound. The proof needs less: a relay releases only what a clearance covers by that same number, so any number will do, provided
that no later copy of the bundle has a later one. A sender now signs its own count, with no allowance. That is safe where the number is stored with the send. It is also safe where
the process that queued the bundle dates it. Any other process may be a restored backup's, whose original has sent the bundle already, so that one still signs the lower bound.

**A relay's time of arrival** would cover the rest only if no earlier arrival could have been handed over and lost. A relay streams before a second zone has the bundle, and a
restored sender cannot say that it repeats. It would take holding such bundles until they are accepted, and merging arrivals by minimum. Or a clearance could name each edge's
position, at a round trip for each such bundle. Neither is built. These bundles stay *unknown*, which is true.

## Before: one boot's memory

**Problem.** With no fault at all, a report called 208 of 39,518 queued bundles *unknown* (`bench/operators --scale 0.02`).
Each of those must be treated as read by the thief. The opposite error is far worse, so the answer may narrow only by proof.

**Cause.** A relay doubted every copy that came by a merge, since that is how a restarted one gets back what its last
boot may have handed over. But running relays merge too, to fetch a third copy that they missed. It also doubted
each submission marked `repeat`. The mark is one number for each edge, so one such bundle took all before it along.

| rule | unknown, of 39,518 (one run each) |
| --- | --- |
| Doubt every merged copy and every repeat | 208 |
| Doubt all that is held on first becoming whole, and after that only repeats and copies from replaced custodians | 25 |
| Also drop the doubts on an edge that is younger than all its custodians' boots | 0 |

The second row is sound because a present custodian testifies for itself. If it restarts in turn, its next boot
doubts everything that it merges. The third needs no trust in senders: no earlier boot can have held a bundle of a grant that did
not exist. The middle figure came by accident. I had taken the first placement's epoch for 1, but epochs are times, so
the third rule waited 10 s for a predecessor that never was.

**What a restart or a move costs stays.** Everything queued before it is unknown. I had thought of moves as rare, but at full size the
planner made ten placements in the five minutes before the revocation, with no fault, and 6% of the report was unknown (13% in a
second run). That outweighs all that the rules above gained. These were argued, and not built:

| option | why not |
| --- | --- |
| Write each handover to the relay's disk | The restart may be on an older disk, which looks the same and says "never" |
| Have a second zone fsync a note before each release | Sound, but puts a round trip between regions in front of every reconnect and live delivery |
| Let a relay that stops cleanly leave its marks, with the authority logging the order of boots | Sound, and would cover a rolling upgrade, but not a crash |
| Let a replaced custodian pass its marks to its successor | The next step. It must prove that no other relay or boot had the seat in between, and a relay can skip placements. I did not want that proof in a hurry |
| Believe a "first boot" flag in the authority's log | Helps only until the first restart, as the third rule does with no new state |

**Two ways to a wrong "never", found by reading.** Peers leave ended edges out of a merge. A relay that restarted, caught up
from peers that already had the revocation, and only then got it, vouched for an edge that it had never seen. A merge now says how far
the peer's revocations go, and the relay stays silent about those. And testimony for a revocation that a restored authority
had lost was sent again under a number that now meant another.

**Checked** in the simulator, which now holds every report against the bytes that left the relays. With the doubts taken
out, 5 of 2,738 seeds with a revocation fail. With them, none of them does. The check is weak where it matters: it had not found the
first of those two ways in 6,000 seeds, so that one has a direct test. One window is left, and is in the docs: a bundle that only a
crashed relay had, whose first submission is still on its way to another.

**An expired bundle on another branch**, found by the simulator. Testimony and the report both left out what had expired at or below the highest receipt, taking that
receipt to have counted it. A restored sender's second branch had been handed over under the same numbers, and its relays died before they logged that. The report then claimed
to name all. Now only a number for which no receipt is kept is left out. What is left: such a bundle is still missed once the other branch's receipt has been dropped, or when a later header stands for it.

## Where the evidence ends, as of 0.5.0

- A restored sender uses some numbers twice. If relays had dropped the receipts for them before the restore, one to two hours after their expiry, the earlier bundles count as *unknown*.
  Relays keep the receipts of 2,048 runs of an edge that share numbers, and beyond that a number can count only once. The counts say *at least* from about 1,000 such runs or numbers.
- A receipt with a false signature counts as long as a custodian that took it from the device has it. Merges pass on only a mark, and the counts then say *at least*.

A restored authority gets the evidence again: each relay's last 256 reports, or its last 8 if it has restarted and so has deleted the bundles.

- For a revocation that the authority had lost, it vouches only on the word of two whole custodians.
- What was queued before the restore, or up to a minute after, is *unknown*, with all that waits behind it. That is not so if the device's three custodians ran without a break from the backup on.
- A restart of two or three authority nodes may hide a rollback. So the same holds after it, for the mailboxes of any relay that has restarted meanwhile too, as after a power cut.
- *Never handed* can be wrong if the nodes are rolled back with their memory, and the only relay that saw anything newer is rolled back too or loses its disk. So it can if that relay is rolled back with its memory, along with the nodes' disks.
