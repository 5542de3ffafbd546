# custody-40: after a write-off, one old disk delivered a cancelled bundle

**Found by** an independent tester of the core. The first fix of custody-7 caused it.

**How it showed.** One custodian was written off, a second was down, and the third started on a disk from before a cancellation. The recipient got the cancelled bundle.

**Cause.** A relay that cannot conclude still releases some mail if only one source is unheard, which was meant to say that another custodian has told of its cancellations. Written-off relays do not count as unheard, so that held with nobody heard.

**Fix.** A second custodian must have answered.

**Test.** `test_no_old_disk_brings_a_cancelled_bundle_back_after_a_write_off`.

**Cost.** In that state the restarted relay releases nothing until the second is back.

**What it missed.** The one that answers can be empty: [custody-43](custody-43-empty-disk-vouched-for-cancellations.md).
