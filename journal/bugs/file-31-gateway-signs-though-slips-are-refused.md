# file-31: a gateway signed for a report though its slips were refused

Rank 2, and never released. **Found by** an independent reviewer of [the slips](../files-follow-their-bundle.md).

**How it showed.** A gateway was updated before its relays. Its consumer confirmed a report and not yet the file, and the standby never heard of that. On 0.5.0 it got both.

**Cause.** The slips replaced the receipt that was kept back, even where no relay kept them.

**Fix.** A gateway with failover keeps the receipt back until two zones have the slips, or the files are removed.

**Test.** `test_gateway_signs_though_its_slips_are_refused.py`.

**Cost.** That receipt can wait for one more round trip. On relays that refuse slips, a file that does not come keeps back its edge's later receipts, as on 0.5.0.
