# phone-1681: a validity can end up to 6 s early, where the manual says 4 s (open)

**Found by** the storm `heir_hands_back` of `conformance/repeat`, on a host that was short of CPU: once in about 200,000 accepted bundles.

**How it shows.** A sender that had just been restored queued a bundle for 8 s. Its first answer from a relay was slow, but under 2 s, so it signed an expiry 0.57 s early and did not mark that as unsure. A relay with wide bounds on the time gave the bundle up 3.71 s before that expiry.
So the recipient heard *expired* 4.28 s before the validity that was asked for had ended. The sender heard *unknown*. Both checkers call that a breach, and still do.

**Cause.** Two errors add up, each within its own limit and each on the safe side. [An earlier account](../starved-driver.md) has the same sum, and mended only the answers that take over 2 s.

**What would end it.** Each error is forced, but their sum need not be called *expired*. The envelope would have to say how unsure its date is, so that a relay could take that off its own 4 s where its bounds allow, and a recipient could otherwise say *unknown*. That is a new format, and is not built. To mark every date that is not exact would make nearly all expiries *unknown*.

**The promise** was first widened to both errors. A second reader put it back, since a fix is known.

**Test.** None. The checkers see the sum only for a bundle that was queued undated. For any other, the history has the signed expiry.
