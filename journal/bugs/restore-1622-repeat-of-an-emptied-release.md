# restore-1622: the repeat of a release said *committed*, and released nothing

**Found by** reading, while tracing seeds of [interrupted commands](../interrupted-commands.md). Those seeds had another cause.

**How it showed.** A release had reached one relay when the authority was restored. That relay was heard late, so the restore kept only what closes of its revocation. The command's repeat found its id in the list, and answered with that number. The mail stayed in quarantine. Only the admin API noticed.

**Fix.** The repeat is logged anew, as that of such a resumption already was. Both now also count a revocation of which the restore has kept a part that closes.

**Test.** `the_repeat_of_a_release_that_a_restore_has_emptied_releases`.
