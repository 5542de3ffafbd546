# file-12: a takeover or a restore lost an uncollected file

**Found by** the gateway's author, who protected only the gateway, and again by independent testers of standbys and of clients' records.

**How it showed.** A server confirms a report and dies before the photo has come. Its standby never hears of the photo, and the sender sees *accepted* until it expires. A phone's restore does the same.

**Cause.** Only the bundle names its files, and the bundle's receipt frees it.

**Fix.** The recipient leaves a [slip](../files-follow-their-bundle.md#a-recipient-that-has-forgotten) for each file with its custodians. The gateway then need not keep receipts back, which ends that half of file-13.

**Cost.** About 250 bytes up and a note at three relays for each received file. After a restore, *caught up* waits for the slips, for a second at most if they do not come.

**Two wrong guesses about budgets.** We let a link's first slip go unpaid, and seed 6310369 passed the allowance by 170 bytes. We then let an unpaid slip follow its receipt, taking the gap for too short to matter. In seed 6401431 it lasted over three seconds, and a restore fell into it.
Such a receipt now waits for its slip. That needs only turns of the phone's own budget, and no sender. It then goes once its bundle is confirmed.

**Tests.** `test_an_accepted_file_reaches_the_primary_or_its_standby`, `test_a_file_outlasts_its_recipients_restore`, `rules/file_slips.rs`, and the relay's `files.rs`.
