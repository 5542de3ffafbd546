# The new command gave an authority on 0.3.0 more that it would misread

**Found by** comparing every request with what 0.3.0 does by it, after [permit-24](permit-24-newer-command-older-authority.md). An independent tester of the operator's tools also showed the resumption on real processes, as permit-43.

| request | what 0.3.0 does |
| --- | --- |
| `mission set` without `--talk` | Confirms a rule that is suspended, or that another command has just narrowed |
| `mission set --until` | Says done before relays know the end |
| `resume --mission`, `resume --issued-by` | Also resumes a phone that is suspended because it is missing |
| `mission leave`, with mail from a phone on 0.2.0 | Lets that pass, while the new command printed that it is held |

**Fix.** The first three are refused until the authority is upgraded. The answer to a leaving says whether such mail is held, and the command prints that.

**Left as they are.** Suspensions, renewals and imports go through, and do what they did on 0.3.0. `rotate-key --retire-older` ends in a request that 0.3.0 understands.

**Tests.** `an_earlier_release_is_not_asked_what_it_would_misunderstand`, and `the_present_command_works_before_the_upgrade_but_for_what_0_3_0_would_misread`.

**Cost.** During an upgrade, those commands need the authority's own `postern`.
