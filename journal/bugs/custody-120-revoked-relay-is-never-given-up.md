# custody-120: new mail waited for a revoked relay for good

**Found by** an independent tester of the core.

**How it showed.** All three relays lost power, one did not come back, and the operator revoked it. The other two accepted a new bundle and never delivered it. Without the revocation it came after 10 s.

**Cause.** After a reboot, two custodians go on without the third once it has been silent for 10 s. Silence was measured from the first dial, and a revoked relay is never dialled. The fix of custody-7 had overlooked that.

**Fix.** A revoked relay counts as given up at once, for deliveries and for the votes on a sender's marks.

**Test.** The scene `test_new_mail_does_not_wait_for_a_relay_that_was_revoked_during_a_power_cut`, seen to fail without the fix.

**Cost.** None that we know of.
