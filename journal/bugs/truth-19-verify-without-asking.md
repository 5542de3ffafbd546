# `revocation verify` passed a report that it could not check

**Found by** a review of key retirement, as a lead. An independent tester showed it.

**How it showed.** A report under a retired key, which the authority disowns, passed with exit code 0 while the authority was down or the verifier's key was revoked. Under `--json` nothing said so.

**Cause.** Any error in asking counted as "not asked", and that was only a hint for terminals.

**Fix.** It fails with the error. `--root KEY` still checks the signature alone, and now says so in its result and as `retirement_checked`.

**Test.** `a_report_under_a_retired_key_stands_only_if_the_authority_confirms_it`.

**Cost.** To verify with the authority out of reach, pass `--root`.
