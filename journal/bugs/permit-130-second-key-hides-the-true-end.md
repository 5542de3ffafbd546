# permit-130: `--issued-by` left a thief's later end, if another revoked key had set the true one

The fix below has given way to [closing all that the key touched](../issued-by.md).

**Found by** a reviewer of the fix for permit-120, which caused it.

**How it showed.** After `--since`, a good key gave a mission its end, and the lost key moved that 20 days later. Both keys were revoked. `revoke --issued-by` left the later end.

**Cause.** That fix went back past every revoked key's change since `--since`, and so to a time when the mission had no end, or a later one.

**Fix.** Of that end and those that the other keys set, the earliest counts.

**Test.** The scene `test_the_true_end_returns_though_its_key_is_revoked_too`. It was seen to fail without the fix. The fix itself has had no reviewer.

**Cost.** An end that a second stolen key had brought forward is put back too. `mission set --until` mends that.
