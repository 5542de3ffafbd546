# permit-71: a relay on 0.3.0 delivered a release that had been taken back

Since [the floor](../floor.md) such a program is refused, and the scene is gone.

**Found by** an independent tester of the operator's tools.

**How it showed.** One relay was left on 0.3.0. `revoke --issued-by` took a thief's release back and committed, and that relay still handed the forged bundle over.

**Cause.** The withdrawal was a release with a flag. Release 0.3.0 knows the kind and ignores the flag, so it did not stop as it does at what it does not know.

**Fix.** The two withdrawals are kinds of their own.

**Test.** `test_a_relay_on_0_3_0_stops_at_a_release_that_is_taken_back`.

**Cost.** Such a relay hands nothing over until it is upgraded.
