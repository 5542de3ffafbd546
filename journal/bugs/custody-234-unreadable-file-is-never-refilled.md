# custody-234: mail in a file that stayed unreadable was not fetched again

**Found by** an independent reviewer of [custody-200](custody-200-read-error-is-no-damage.md)'s fix, of which it was the price.

**How it showed.** No block of one run could be read on two relays. After two minutes beside a sound third, that one was stopped, and 0 of 100 bundles came.

**Cause.** A long file with no readable block never counts as damaged, and a relay fetched only what it had written off.

**Fix.** After 15 to 30 s of a read fault, the relay sends its peers by turns summaries that leave the unreadable bundles out (`repair/renewal.rs`). Each copy that comes replaces its record (`custody/mail/renewing.rs`). Nothing is given up before that.

**Dropped on paper.** To believe such a file after some time brings custody-200 back. To leave the bundles out of ordinary summaries would keep all repair from ending when no peer can read them either.

**Tests.** `test_the_mail_is_fetched_from_the_relay_that_can_read_it`, and `mail_that_stays_unreadable_is_fetched…` in the relay. Neither has a body of several chunks.

**Cost.** Each round walks the index, at pauses that grow from 15 s to 5 minutes. Receipts followed with [custody-581](custody-581-unreadable-receipts.md). `status` may say `disk_unreadable` until the file is removed.

**Review.** All mail came, also with bodies of several chunks or recipients, and when the error passed and the relays then crashed. `status` says `erasure_late` while the file cannot be written either.
