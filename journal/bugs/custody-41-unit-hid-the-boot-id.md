# custody-41: under the package's unit, every restart of a relay counted as a reboot

**Found by** a reviewer of custody-7's fix.

**How it showed.** With one custodian dead and another restarted, new mail waited, in 3 runs of 3. `/proc` was mounted as the unit mounts it.

**Cause.** The relay's unit had `ProcSubset=pid`, which hides the kernel's `boot_id`. The witness file needs that. The authority's unit once had the same mistake (B6 in [faults.md](../faults.md)).

**Fix.** The unit drops the setting, and the warning names the file and the setting.

**Test.** `hosts::the_units_have_users_of_their_own_and_can_read_the_boot_id`. The unit has not been run under systemd itself.

**Cost.** A relay can read the parts of `/proc` that are not about processes.
