# restore-20: after a retirement, one relay can be all that has a partition's devices

**Ended:** a retirement waits for two custodians. See [leases that most nodes sign](../countersigned-leases.md#retirements).

**Found by** reading [retired keys](../retired-keys.md), and shown on the logic.

**How it shows.** With more than three relays, two custodians of a partition miss a retirement. The third then loses its disk, and the authority goes back to a backup, before the two have caught up. The devices and grants that were added since the backup are gone.

**Cause.** A retirement waits for one custodian of each partition, and what the others have is under the retired key.

**Not fixed.** Waiting for two would mend it, but a stolen key would then stay in force for as long as any two custodians of one partition lag, and that key delivers to revoked phones.
Believing the two would let them forge. The backup that the manual asks for after each change of key has those devices.

**Test.** `a_device_outlasts_the_log_and_the_one_custodian_that_saw_a_retirement` is expected to fail.

**What any other fix needs.** In a twin run the two custodians are seized, and their papers are forged with the retired key. The restored log and every other relay hold the same bytes in both runs.
So only something that the retirement leaves with other relays could tell the two apart: the papers themselves, or a digest of each partition's. A digest fits only a custodian that had every change before the retirement. Neither was built.
