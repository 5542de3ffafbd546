# file-591: a receipt that had waited for slips also waited for a confirmation

A developer found it with the test for file-516.

**How it showed.** A phone signs for a bundle once it has stored it. If a byte budget did not pay for all of the bundle's slips at once, the phone signed only once its application had confirmed the bundle.

**Cause.** Every held receipt was filed under the inbox's last number, which suits only a device that signs late.

**Fix.** One that waits only for slips is filed under no item, and leaves behind the last of them.

**Test.** `any_budget_leaves_all_slips_ahead_of_the_receipt_and_gets_to_that`, which no longer confirms the bundle.

**Review.** On the real programs, a phone that confirmed nothing signed for two bundles of 100 files within ten calls of 8,000 bytes, each after a restart.
