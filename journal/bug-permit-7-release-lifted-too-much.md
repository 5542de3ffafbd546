# A release lifted more than it was about

**Found by** an independent tester of permissions.

**How it showed.** A leaver's last reports reached a lead who had stepped down. And the runbook's release for a lost laptop freed the forgeries of an earlier thief, whose phone had not been replaced.

**Cause.** The first asked only whether the recipient had left. The second fell back on a name's present phone, however long ago that was revoked.

**Fix.** Last reports are now those that would arrive had the sender stayed (`state/directory/last_reports.rs`). A leaving records whether she led. A later change that would have closed the edge takes the release back, and a mission's end limits it.
If `--before` dates a later loss, a phone that was revoked or suspended before it is left out, and the command says so.

**Tests.** `last_reports_reach_no_lead_who_steps_down_at_any_point`, `a_leads_last_reports_reach_plain_members_until_the_mission_ends`, `a_lists_release_leaves_out_a_phone_that_was_cut_off_earlier`.

**Wrong turns.** At first every listed phone that was revoked before the time was left out. An existing test releases a whole list with `--before 1s`, which is fair use. So the time must now be followed by some revocation or suspension of a phone or a key.

**Cost.** A lead who left under 0.3.0 is not known to have led, so her last words to plain members are no longer released. Nor are those of a mover whose explicit grant kept the edge open until it ran out.
