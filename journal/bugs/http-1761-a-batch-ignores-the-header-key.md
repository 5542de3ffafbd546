# http-1761: a batch ignored the `Idempotency-Key` header

**Found by** a review of the batch calls. No release had it.

**How it showed.** A caller gives `POST /v1/batches/bundles` the header, as it does for a single bundle, and gets 200. Its repeat after a lost answer would send every bundle again.

**Cause.** Only the `key` beside each bundle was read.

**Fix.** A batch with the header gets 400 unless each bundle has a key or a ticket. So a client that adds the header to every call still works.

**Test.** `a_batch_is_queued_whole_and_in_order_or_not_at_all`.
