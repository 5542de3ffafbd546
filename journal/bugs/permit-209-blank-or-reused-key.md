# permit-209: under a blank or reused key, a second revocation revokes nothing

**Found by** an independent tester of field use.

**How it showed.** A caller whose variable was unset sent an empty `Idempotency-Key`. The name's second theft got 200 `committed`, and that phone went on collecting.

**Cause.** The admin API took any header for a key, and the authority answered a known id with its first revocation. So any reused key did the same: for a mission that had grown, a regranted edge, a suspension that had been lifted, `issued_by`, and a replacement whose new phone had joined. The device library took a blank key too, so that the second of two equal messages was not sent.

**Fix.** Both HTTP APIs read the header with one extractor, which refuses a blank key. The device library refuses one too. A keyed repeat whose first try no longer holds is refused. See [the design](../keys-and-repeats.md).

**Tests.** `test_empty_idempotency_key_revokes_nothing.py` and `test_keys_are_done_once.py`, in `regressions/tests/permission/`.

**Cost.** An honest repeat that comes after the name's next phone gets 409 where it got 200.
