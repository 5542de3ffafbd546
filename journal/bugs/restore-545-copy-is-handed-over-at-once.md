# restore-545: a report can leave out a copy that was handed over just before two faults (open)

**Found by** the author of [truth-27's fix](truth-27-report-misses-a-lone-handover.md), as what it leaves.

**How it shows.** In the relay's logic tests, a custodian hands over a copy before any other has fsynced it. If it then loses its disk, and the others their power, the report lacks that bundle, and says *at least*. Its sender never heard *accepted*.

**Cause.** Only the first custodian hears signals. The others cannot tell that a bundle is safe elsewhere.

**Tried.** truth-27's fix, which covers the first custodian. The rest needs a frame from that one to the others, and has every live delivery wait for it.

We then tried it without a frame: a custodian that gets a copy hands it over only after a conclusive comparison. The test still failed, since a peer answers a comparison for what it has not yet fsynced. It also took a delivery to 10.5 writes to sockets where 7.3 are allowed, and at a crowded relay to 120 steps through indexes where 40 are. All 24 seeds of the two scenes of costs failed, so we took it back.
The frame was not tried. It would leave the same gap after a restart and after a comparison.

**Test.** `a_copy_is_handed_over_only_once_another_disk_has_it` is expected to fail.
