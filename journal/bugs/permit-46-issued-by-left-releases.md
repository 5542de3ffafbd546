# `--issued-by` left a stolen key's releases in force

**Found by** an independent tester, as a lead from reading.

**How it showed.** A stolen key released a revoked phone's quarantine. After `operator revoke` and `revoke --issued-by`, the forged bundle was still delivered. So were a leaver's held bundles.

**Cause.** The selection did not look at releases, and no measure could lower one.

**Fix.** A release with `is_withdrawal` lowers the bound. `revoke` and `suspend --issued-by` lower it to what other keys have released. The mail is kept, and can be released again.

**Test.** `test_issued_by_takes_back_a_release`.

**Not chosen.** Suspending the edge stops the new phone's mail, and the resumption would free the forgery again. A discard destroys good mail.

**What is left.** A release of untagged mail was not taken back until [permit-60](permit-60-untagged-release-survived.md). A relay on 0.3.0 ignored the withdrawal, until [permit-71](permit-71-old-relay-ignored-a-withdrawal.md) gave it kinds of its own.
