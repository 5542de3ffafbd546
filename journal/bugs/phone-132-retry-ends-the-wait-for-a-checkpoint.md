# phone-132: a small budget was never done beside a suspended edge

**Found by** a reviewer of the fixes to budgets, with a random workload.

**How it showed.** A 9 KB bundle waited on a suspended edge, and another was sent on a revoked one. After 60 calls with a budget of 4,000 bytes none was done, and the second bundle was still queued.

**Cause.** The second bundle needs a newer checkpoint before it is withheld. Meanwhile the first was tried again, which crossed the budget and ended the call.

**Fix.** Under a budget, retries wait for that checkpoint as they do for receipts, unless the relay is stale. They still go first on one link in five.

**Test.** `test_phone_retries.py`.

**Cost.** In such a call, a retry leaves a second or two later.

In one run of a reviewer's, with a checkpoint awaited before each `sync` of 0.4 s, a resumed edge's bundle left on the fifth call and not the first.
