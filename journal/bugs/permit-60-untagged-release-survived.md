# permit-60: `--issued-by` left a release of untagged mail in force

**Found by** reading, when permit-46 was fixed. It was shown on the authority's logic with the real gate.

**How it showed.** A stolen key ran `quarantine release --untagged-to`. After the runbook, a leaver still collected the orders of a phone on 0.2.0.

**Cause.** No measure could withdraw such a release.

**Fix.** `revoke` and `suspend --issued-by` withdraw it.

**Test.** `a_keys_release_of_what_names_no_mission_is_taken_back`.

**Cost.** Relays keep only an edge's last such release, so a good key's release of the same edge must be made again.
