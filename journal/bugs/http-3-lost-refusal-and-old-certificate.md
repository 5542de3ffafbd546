# http-3: a large upload's refusal was lost, and the APIs kept an expired certificate

**Found by** two independent testers.

**How it showed.** A caller that sent 200 MiB before reading got a reset in place of 409. After a renewal, the gateway and the admin API served the old certificate until a restart.

**Cause.** The server drained at most 64 MiB for 2 s before it closed. The APIs had a loader of their own, which read the files once.

**Fix.** A caller with a token is drained for as long as it keeps sending. A stranger keeps its 2 s. The APIs use the nodes' watcher of certificates, and their loader is deleted.

**Test.** `test_refusal_of_a_large_upload_is_lost.py`, `test_gateway_and_admin_api_keep_an_expired_certificate.py`.

**Cost.** A refused upload may cross the link whole. The refusal itself is sent at once.

**Review.** Only read. No find.
