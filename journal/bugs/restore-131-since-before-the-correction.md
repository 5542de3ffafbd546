# restore-131: `--since` still revoked good devices if the key was lost before the time was corrected

**Found by** an independent reviewer of the fix of [restore-81](restore-81-since-selects-what-is-dated-ahead.md).

**How it showed.** The time is a minute ahead. An operator adds a device, the key is lost, and then the time is corrected. `revoke --issued-by --since`, with the true time of the loss, revoked the device, with its mail.

**Cause.** An act counted as misdated only if the correction itself was before `--since`.

**Fix.** It also does if its date, less the steps since, is before `--since`. Its device is then only suspended, and its edge suspended and withdrawn.

**A failed try.** The first compared with `--since` as a lag had moved it back, and so still revoked the device after a step forward and a step back.

**Test.** `since_destroys_nothing_good_if_the_key_was_lost_before_the_correction_either`. It was not played on the real programs.

**Cost.** If `--since` is a date from the audit, or the time went ahead only later, what the thief did within the step's length of it is only suspended too. The preview names those devices, and the operator revokes them.
