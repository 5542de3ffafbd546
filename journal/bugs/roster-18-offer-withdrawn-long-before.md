# roster-18: a hire who withdrew long before her first day is taken for a rehire

Ended in [declared-rosters.md](../declared-rosters.md).

**Found by** a reviewer of the fix for roster-3.

**How it shows.** A roster has hire dates and last days, and no status. Someone withdraws over 90 days before her first day, and her row stays in the file. Once that day has come, she is a member.

**Cause.** Her row is byte for byte that of someone who left and was hired again, whom 0.3.0 took in and the manual promises to take in.

**Why it stays.** A gap of up to 90 days stops the run. A limit of a year would stop every night's run for each seasonal worker, until each is named with `--active`. The authority cannot tell either: someone who left before Postern came is as new to it as she is.

**Test.** The scene `test_a_hire_who_withdrew_long_before_her_first_day_is_kept_out` is expected to fail.
