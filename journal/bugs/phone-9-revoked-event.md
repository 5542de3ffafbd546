# The collector never heard *revoked*

**Found by** an independent tester of the clients.

**How it showed.** With two processes on a folder, 15 of 32 collectors went silent when their device was revoked, and so never wiped.

**Cause.** The event came from taking the card, which only one process does.

**Fix.** It comes from the state: after any transaction that finds the device revoked, once in each process. A wait for events also looks at the store every second, so an offline collector hears of it, and of other processes' outcomes.

**Tests.** `damage::whichever_process_hears_of_a_revocation_the_collector_is_told`.
