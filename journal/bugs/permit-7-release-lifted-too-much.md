# A release lifted more than it was about

The scene with an earlier release is now `upgrade::restrictions::a_lead_who_has_left_has_her_last_reports_released`, on [a sample](../floor.md).

**Found by** an independent tester of permissions.

**How it showed.** A leaver's last reports reached a lead who had stepped down. And the runbook's release for a lost laptop freed the forgeries of an earlier thief, whose phone had not been replaced.

**Cause.** The first asked only whether the recipient had left. The second fell back on a name's present phone, however long ago that was revoked.

**Fix.** Last reports are now those that would arrive had the sender stayed (`state/directory/last_reports.rs`). A leaving records whether she led. A later change that would have closed the edge takes the release back, and a mission's end limits it.
If `--before` dates a later loss, a phone that was revoked or suspended before it is left out, and the command says so.

**Tests.** `last_reports_reach_no_lead_who_steps_down_at_any_point`, `a_leads_last_reports_reach_plain_members_until_the_mission_ends`, `a_lists_release_leaves_out_a_phone_that_was_cut_off_earlier`.

**Wrong turns.** At first every listed phone that was revoked before the time was left out. An existing test releases a whole list with `--before 1s`, which is fair use. So the time must now be followed by some revocation or suspension of a phone or a key.

**Cost.** If a second mission kept a leaver's edge open and an operator then closes that, her reports are no longer released.

**Review.** A reviewer broke the first fix in four ways. Each has a test in `permissions::ends::`, or for the last a regression scene.

- A later sync's cut counted as proof that an explicit grant had been in force, even if it had lapsed. The cut now leaves the term that says so.
- Reports were stranded if an explicit grant or a second mission kept the edge open for a while. A hold now says whether its permission ran out by itself, and then earlier leavings count.
- A release's limit could fall below an explicit term, which no renewal then mended.
- A lead who had left under 0.3.0 was not known to have led. That is now inferred where the rule and the recipient are unchanged.
