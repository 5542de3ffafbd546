# custody-208: `status` was well while no relay had a certificate

**Found by** an independent tester of what Postern assumes of libraries and platforms.

**How it showed.** A renewal copied the chain and not the key. After their next restart, relays refused every `wss`, under "All is well".

**Cause.** Only a line in the log had the certificate's state.

**Fix.** A relay reports files that are unusable at two readings in a row, or a certificate that has expired. `status` says `certificate_unusable`, and a metric and an alert follow it. That is while the last good pair still serves, so before the restart that would do the harm.

**Test.** `test_status_is_well_while_no_relay_has_a_certificate.py`, `a_certificate_has_expired_after_its_last_day`.

**Considered and dropped.** Saving the last good pair would copy a private key to where its owner has not put it, and would hide the fault until that pair ends.

**Cost.** Authority nodes only log such a fault. Phones need them only to join when no relay of the invite answers.

**Review.** Only read. No find.
