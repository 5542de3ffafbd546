# truth-906: a phone whose store was just rescued answers *maybe* to a cancellation, and blocks nothing

**Found by** a fresh seed, 90501896, in which a relay then handed the bundle over.

**Cause.** A [rescue](../rescuing-a-store.md) drops the grants, and calls each open copy *unknown*. Such a copy with no grant was taken to have no way to its recipient, so no request was stored.

**Fix.** A missing grant shows nothing while the directory is empty or lags. The request is stored, and is *pending* until the grant has come. A process that starts offline on a half-fetched directory may still not know that it lags. We did not try that.

**Test.** `a_cancellation_waits_for_the_grants_that_a_rescue_has_dropped`.
