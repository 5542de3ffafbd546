# roster-1502: a default lead that was out of use still counted as one

**Found by** a review of the unattended sync, on `postern dev`.

**How it showed.** The server that `--default-lead` named was revoked. A sync still moved people to a new mission without `--new-mission`, and answered "New missions, with the default rule and leads". No order of that mission could come.

**Cause.** The guard read the request's names, and not the leads that can send.

**Fix.** Only a lead that is not revoked or suspended, and has not left, waives the guard. The answer names the others under `leads_out_of_use`. A revoked or suspended lead still gets its place in a mission that is meant, so that `device replace` or `resume` mends all.

Since [roster-1500](roster-1500-default-lead-keeps-a-parked-leaver-in.md), no lead waives the guard.

**Test.** `a_default_lead_that_cannot_send_waives_no_guard_and_is_named`.
