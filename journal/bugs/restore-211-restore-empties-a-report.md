# restore-211: a restore emptied an earlier revocation's report

**Found by** an independent tester.

**How it showed.** After a power cut and a restore from before a theft, its report counted nothing, if eight more revocations had followed.

**Cause.** Relays had testimonies only in memory. After a start they testified again to the last eight revocations, from edges that they had purged.

**Fix.** A relay writes each testimony to its store (`evidence/archive.rs`), under the revocation's number and hash. The authority names the recovered revocations on which it lacks that relay's word, and gets the original. A start repeats the originals too.

**Not taken.** Repeating all at each new link would send megabytes at every election. Raising the eight would only move the limit, and give testimony from after the purge.

**Tests.** `test_a_report_names_what_was_read_after_a_restore`, and `a_restored_authority_gets_an_old_testimony_back_from_a_relay_that_has_restarted`.

**Cost.** Up to 32 MiB of a relay's disk and memory, a new kind of record, and a new frame. Testimony from before the upgrade is not kept, nor does it follow a partition to another relay.

**Review.** A report still named the three read bundles after a restore with all relays restarted, and with two of them on old disks. Three tries at a fork on real processes gave no report to check: the authority waited for the missing relays, or the revocation stayed pending. In the relay's logic tests, a fork's old testimony is not given for its number's new revocation. They also showed [restore-440](restore-440-renumbered-revocation-is-vouched-after-the-purge.md).
