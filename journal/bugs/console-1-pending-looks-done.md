# console-1: a device's page says "revoked" while the revocation is pending

**Found by** the survey of 0.5.0's bugs, which left no scene for it.

**How it showed.** Freeze a relay, revoke a phone, and go back to its page. It said *revoked*, while that relay could still deliver.

**Cause.** The page showed what the authority told it, and the authority's lists read the log's state without asking how far it was committed. So commands and the admin API said the same, of suspensions, edges, leavings, rules and replaced phones too.

**Fix.** One file, `leader/admin/pending.rs`, now judges every state that is shown. Devices and grants have states of their own while pending. A leaver stays in her mission's list and count until the commit. Devices, missions, quarantined edges, previews and `why` name the number to wait for, and the console links to it.

We first thought of a `pending` field beside an unchanged `state`, which would break no reader. But a script that waits for `revoked`, or for a name to vanish from a mission, would still have been misled.

**Tests.** `regressions/tests/permission/test_pending_restriction_looks_done.py` plays six kinds of change. `no_page_calls_a_device_revoked_before_the_commit` looks at the pages in a browser.

26 of the authority's tests then failed, since they read these lists before a commit to see what a log holds. Waiting would have changed their timing. They now turn the answer back into the log's view, in `tests/logic/as_logged.rs`.

**Cost.** Release 0.5.0's `postern` cannot read an answer that has a pending state. Each list reads the pending revocations' measures. Beyond 16,384 edges they are not searched, and every mission is marked as pending. After a restore, a revocation shows as pending only if the card of its commit is lost. At first all that came back from relays did, which the tests of restores caught. A device that is suspended a second time shows as pending until that commits too, since only its last suspension's number is kept.

**Review.** A test of restores had failed once after this fix, and had been made to accept either state. An independent reviewer looked for the cause. The leader gathers cards for 5 ms before it feeds them to relays, and says *committed* at once. If every node loses its log in between, nothing is left that tells of the commit. The phone stays shut out, and shows as pending until the new leader's commit, 10.2 s later. Twelve restores straight after a commit did not hit that gap, and the failed run's output was not kept, so it is only the likely cause. A scene in which no relay is up at the commit shows the effect. An election cannot do it, since the commit is in the log.

Holding *committed* back until relays have the card would slow every revocation, and stop it where they have just died. So the test waits for the commit, and then demands `revoked`, as do the three `a_revocation_outlives` tests. Three other checks, that nothing had been revoked, would now have passed a pending revocation, and are strict again.
