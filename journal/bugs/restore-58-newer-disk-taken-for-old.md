# restore-58: a relay that came back from another host with its data was taken for rolled back

The mark's age no longer counts, which ends the cost below: see [late and former disks](../late-and-former-disks.md).

**Found by** an independent reviewer of the fix for [restore-44](restore-44-one-saver-rolled-back.md), which caused it.

**How it showed.** A relay ran on a second host for 65 s, and returned with its data. Another was dead, and the nodes restarted. The authority stayed shut.

**Cause.** A mark of any age could prove a disk old, and a disk reaches a mark only if it has the mark's segment. The store had retired that segment on the other host.

**Fix.** A mark of over a minute proves nothing if its segment is gone and a later one has records. An old copy has no later records, so it is still noticed.

**Tests.** `a_disk_that_has_gone_on_at_another_host_is_no_loss` and `an_old_disk_is_a_loss_after_a_long_stop_too`, and the heavy scene `test_a_relay_that_comes_back_from_another_host_with_its_data_is_a_witness`.

**Cost.** Segments are numbered afresh on an empty disk. If a relay ran on one, and then stops for over a minute and gets its former disk back, that may pass unnoticed, as after a reboot.
A fresh mark is judged as before, so a relay that is back within a minute, with the mark's segment retired, is still taken for old. Both are known by reading.
