# restore-21: the key for names outlasts a retirement

A stated limit, in [the promises](../../docs/promises.md#a-stolen-signing-key).

**Found by** reading the manual's limits, and shown on the logic.

**How it shows.** Whoever has had a node or a backup, and later has a relay's disk, reads the names of devices and missions that were added after the retirement.

**Cause.** The key comes from the genesis, and each phone gets it once, in its invite.

**No fix has been tried.** A new key would have to reach every joined phone, sealed to each, and phones on release 0.3.0 could read no name under it. Every phone has this key too, so it would also have to change with each stolen phone.

**Test.** `a_retirement_ends_the_key_for_names_too` is expected to fail.
