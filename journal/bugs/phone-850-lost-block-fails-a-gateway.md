# phone-850: with failover on, a lost block within the inbox fails the whole device

It is fixed: [a damaged store becomes a restored device](../rescuing-a-store.md). The rest tells of the time before.

**Found by** a reviewer of the fix for [phone-782](phone-782-lost-block-stops-confirming.md). Rank 3. It is a part of [phone-207](phone-207-both-copies-of-a-record.md), and failed before that fix too.

**How it shows.** A block in the midst of 200 unconfirmed orders is lost with its spare. The 57 before it can be read and confirmed. From then on, `sync` and `next_events` fail with `damaged`, also once failover is off.
Nothing was lost: the other 143 were not signed for, and a standby got them all.

**Cause,** by reading. A bundle that has come again, or the notice for it, is written under its old number. That is in the lost block, and only a deletion gets past one.

**No fix was tried.** A write would have to split the lost range in two, and the store knows of no key near it that is surely absent.
