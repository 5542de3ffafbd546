# phone-122: a block that the disk could not read stopped the phone for good

**Found by** an independent tester of the clients.

**How it showed.** With one unreadable block in a long payload's file, the phone showed no later mail, or sent none. With one in `device.db`, every call said "try again" for ever. The same block as zeros was mended.

**Cause.** Our tests of damage changed bytes, but a disk usually reports a lost block as an error. A side file counted as damaged only if it was missing, short or changed. And SQLite reads each page of the store before the mended copy overwrites it, so mending failed on the same block.

**Fix.** Such an error makes the payload damaged. While the mended copy is written, and only then, a page that cannot be read counts as zeros. The tester proposed that for all reads, which would have let a passing error into pages that have no checksum of ours.

**Tests.** Three scenes under this id, each seen to fail without the fix.

**Cost.** A long payload whose read fails once with such an error is given up, with a notice, though a later read might have worked.
