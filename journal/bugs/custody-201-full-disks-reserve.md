# Full disks spent their reserve, and stopped deliveries and revocations

**Found by** an independent tester of the store, in two ways. Counting every write on a full disk found three more, and the simulator the last.

**How it showed.** On full disks, some mail expired or one phone collected. Then nothing became durable, so no revocation committed and no clearance let mail go.

**Cause.** Nothing kept account of the reserve.

| what took from it | now |
| --- | --- |
| Expiry wrote each header anew | Only while 2¼ segments are left, or 1½ for a bundle of 2 KiB |
| A short or damaged file was swept, and then removed, so that others took its space | Only if 2¼ are left afterwards |
| Receipts and headers freed a little everywhere, and no segment reached 5% | Below 2¼, a thousandth is worth a sweep |
| Each start, hour and erasure ended a segment early, and its unused end did not count as dead | It counts, and no early end takes the last file |
| Three starts that each ended just after their first commit took all three files | A start with no file goes on in the last segment |
| Copies and merges went on while the store waited to hear whether it could make a file (seed 0 of `full-disks`) | Only while 1½ segments are left |

Grants and cards also stop at 2¼, where they used to stop just under 2.

**The last segment.** A sealed segment never took another record, since a torn write must stay dead, and since witnesses tell openings apart by their segments. So its end is wiped first, and it is renamed to the next
number. Checksums cover the salt and not the number, so no format changes. The first version refused a segment with a hole from a power cut, and seed 22 of `nor_do_power_cuts_at_any_moment` then stood still.
Such a hole now passes for damage at later starts, until the segment is swept.

**Dropped on paper.** To shrink nothing on a full disk is one line. But a disk full of large expired bundles behind one lasting bundle would then stay full. A larger reserve only takes longer to spend.

**Tests.** `reserve::` in the store, `mail_that_expires_behind_lasting_mail…` in the relay, the simulator's scene `full-disks`, and the tester's two heavy scenes. The relay's test and four of the five in `reserve::` were
seen to fail without their fixes, and the fifth on that first version.

**Cost.** If spares are made too slowly, a merge is now spoilt and asked for again; we did not measure that. Tiny test stores are exempt outside `full-disks`, since one body exceeds their reserve.
While the reserve is short, a sweep may rewrite 8 MiB to gain 8 KiB. Small expired bundles can keep their bodies until there is room, though the gate releases none. A short file's erasure waits too, and
`status` says so.

**Review.** Three full stores of 0.5.0 were upgraded, and two of the relays killed six times just after their starts while another file took all free space. They still delivered and revoked. A lead, by reading: a disk whose dead bytes are all in short runs stays full while the reserve is not whole.
