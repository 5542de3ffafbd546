# restore-773: a restore empties a report whose witnesses have kept no testimony (open)

**Found by** the author of [restore-211](restore-211-restore-empties-a-report.md)'s fix, as what it left.

**How it shows.** The authority is restored from a backup that is older than a revocation. Its custodians had testified under release 0.5.0, or have been replaced since. The report then counts nothing. It says *at least*, and that nobody has vouched.

**Cause.** The edges are purged, and a relay keeps only the testimony that it has given itself since 0.6.0. The only other copy was in the log that the restore has dropped.

**No fix was tried.** After such a restore no machine has the facts, so they would have to be put elsewhere beforehand. The leader would sign each logged testimony, hand it to the partition's present custodians after each move and upgrade, and believe it back under keys that may since be retired. That is a new protocol in the part of a restore that a thief's key can reach.

**Meanwhile.** A backup that is taken after the report has it whole, and so has a saved report.

**Test.** `a_report_outlasts_a_restore_though_no_relay_has_its_own_testimony` is expected to fail.
