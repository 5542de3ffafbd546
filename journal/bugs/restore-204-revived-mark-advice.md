# restore-204: `status` says to repeat a revocation that a restore has revived

Ended by [giving marks owners](../marks-with-owners.md), which also has the options, the wrong guesses and the costs.

**Found by** an independent tester of backups and restores.

**How it showed.** A backup had a mark that was later settled. After a restore, `status` said "repeat that now", which revoked the name's new phone.

**Cause.** A mark had no date, so nothing told a revived one from a fresh one.

**Fix.** A mark has a date. If a checkpoint or a commit is later, deliveries have run since, and `status` says to give it up. Until the relays are heard it advises no repeat at all. Asking anew dates the mark anew.

**Tests.** The scene marked restore-204, and `a_mark_that_comes_back_with_an_old_log_harms_no_later_phone`. The scene waited for deliveries to open or for the harmful advice. It now follows whichever advice it gets.
