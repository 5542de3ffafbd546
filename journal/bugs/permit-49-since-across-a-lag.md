# `--since` missed all that a thief did while the network's time was behind

**Found by** an independent tester of the fix for permit-34, which had mended only releases.

**Cause.** The thief's acts bore stamps from before the true time of the loss, so `revoke --issued-by --since` matched nothing.

**Fix.** `--since` reaches back by a noted lag, also for `audit`. **Test.** `test_since_allows_for_a_time_that_was_behind`.

**Cost.** It also selects the key's honest acts from within that step, which the preview shows.

**Missed at first.** `--open-invites` has a comparison of its own, and a reviewer's thief joined with an open invite unseen. It reaches back too now: `test_open_invites_allow_for_a_lag`.
