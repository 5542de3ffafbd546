# custody-608: `status` missed a certificate for another host

**Found by** an independent tester of the operator's tools.

**How it showed.** `status` was well, though a browser refuses such a certificate.

**Cause.** Only the files and the last day were checked.

**Fix.** A relay checks its certificate against the host of its address in the placement, with rustls.

**Test.** `test_status_misses_a_certificate_for_another_host.py`.

**Review.** Read, and its scene played again. Nothing was found.
