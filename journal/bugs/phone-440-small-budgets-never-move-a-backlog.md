# phone-440: small budgets never moved a rebooted phone's backlog

**Found by** a reviewer of truth-231's fix, which had brought it in. Rank 2. No release has it.

**How it showed.** A phone queued 30 bundles after a reboot, for someone whose phone had been replaced. It then called `sync` on the smallest budget, loaded anew each time. After 120 calls all were still queued. Before that fix, 31 calls sent them, or 4 ended them as `in_doubt` after a second reboot. A single bundle went, and so did all from a device that stayed loaded.

**Cause.** The marks for carried bundles gave each copy a second round of questions. Questions went by topic, so the whole backlog's first round came first, and took the budget. Its answers are not stored, and the next process began again.

**Fix.** Questions about marks whose answers are not stored go copy by copy. The search for a carried mark follows the vouching, and so goes ahead of the next copy's.

**Tests.** `test_the_smallest_budgets_decide_a_rebooted_phones_backlog`, and `the_smallest_budgets_decide_a_rebooted_phones_backlog_though_each_has_its_own_process`.

**Cost.** A backup asks for vouching also where a mark then makes the answer *unknown*.
