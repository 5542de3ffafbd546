# permit-102: a stolen key's removal of a mission's end outlasted the runbook

The fix below has given way to [closing all that the key touched](../issued-by.md).

**Found by** an independent tester of the operator's tools.

**How it showed.** The key runs `mission set ridge --open-ended`. `revoke --issued-by` sets `--talk none`, and the operator gives the good `--talk` again. Mail was then delivered after the mission's true end, for good.

**Cause.** Nothing kept the earlier end, and `mission set` carries the present one on.

**Fix.** A card keeps what the last 16 changes of a mission's end have replaced. The command puts back the end from before the key's changes, unless a good key has changed it since or the earlier one was later. It does so even if a good `--talk` has made the rule its own.

**Test.** `test_a_missions_end_comes_back`, and `a_missions_end_comes_back_unless_a_good_key_has_given_another`. The model follows it too.

**Cost.** A card for each mission whose end has changed. Changes under earlier releases have left no record.
