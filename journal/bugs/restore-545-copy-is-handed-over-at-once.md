# restore-545: a report can leave out a copy that was handed over just before two faults (open)

**Found by** the author of [truth-27's fix](truth-27-report-misses-a-lone-handover.md), as what it leaves.

**How it shows.** In the relay's logic tests, a custodian hands over a copy before any other has fsynced it. If it then loses its disk, and the others their power, the report lacks that bundle, and says *at least*. Its sender never heard *accepted*.

**Cause.** Only the first custodian hears signals. The others cannot tell that a bundle is safe elsewhere.

**Tried.** truth-27's fix, which covers the first custodian. The rest needs a frame from that one to the others, and has every live delivery wait for it.

**Test.** `a_copy_is_handed_over_only_once_another_disk_has_it` is expected to fail.
