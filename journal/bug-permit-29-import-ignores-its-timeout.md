# permit-29: a large import never ends while relays cannot save it (open)

**Found by** an independent tester of the fix for permit-20. Release 0.3.0 has it too.

**How it shows.** With two of three relays dead, an import of 20,000 rows with `--timeout 10s` still ran after 45 s. It was sent, and logged, 12 times.

**Cause,** by reading. `operator/src/client.rs` starts the deadline anew at every step, also in a repeat.

**Not fixed, and nothing has been tried yet.** A repeat should extend the deadline only beyond the furthest point reached before.

**Test.** `test_an_import_keeps_to_its_timeout_with_two_relays_down` is expected to fail.
