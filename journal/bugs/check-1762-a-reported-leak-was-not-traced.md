# check-1762: one report of a broken P2 is explained, but was not traced (open)

**Found by** [the fifth of nine upgrades under load](../upgrade.md#a-leak-that-was-the-drivers): 374 handovers on one edge that had been revoked and granted again.

**What speaks for the driver.** It noted a send's time before it sealed the file. Sealing names no recipient and no grant, so a bundle is queued only afterwards. The checker calls a handover under a new grant a leak if the noted time is before the revocation. Files of 500 MB gave that report on both versions with no upgrade, and none once the time was noted later.

**What is missing.** The run's history was not kept. Its file had 6 MB, and files of 80 MB did not give the report, so the explanation also needs a stall of the driver during that one sealing. The driver was up to 3.5 s behind, but nothing shows when.
The scene now sends no file on those edges, so it cannot show the report again, whatever its cause. Runs 2 to 4 came before that change, and passed.

**What would end it.** Play the scene with those files and a driver of 0.6.0 that has only the mended line, on a starved host, and keep the histories.
