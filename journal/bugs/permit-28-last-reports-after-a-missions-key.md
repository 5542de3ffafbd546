# A mission key's sync made a leaver's last reports unreleasable

**Found by** an independent tester of the fix for permit-14, which brought this path.

**How it showed.** Ana had an edge from outside her mission. That mission's key synced a roster without her. An admin's `quarantine release` then found no report, while its recipient heard of it as held.

**Cause.** Such a sync does not take her off the roster, and ends her explicit grants in the same revocation. The release then found nothing that would permit the edge had she stayed.

**Fix.** An explicit grant that ends in the revocation of its sender's leaving counts as it does for a leaver, unless its recipient leaves by that revocation too. The grant's end is named for a phone that was replaced meanwhile as well.

**Tests.** `the_last_reports_of_one_whom_a_missions_key_leaves_out_can_be_released`, and the regression scene.

**Cost.** None.
