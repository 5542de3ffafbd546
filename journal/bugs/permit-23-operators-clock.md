# The operator's clock decided what was released

**Found by** an independent tester of the operator's tools.

**How it showed.** With the operator's machine an hour ahead, `quarantine release --before 1h` delivered what a thief had sent seconds ago. `--since 1h` and a roster's last days were as wrong.

**Cause.** `now` and lengths counted from the local clock.

**Fix.** The local time is held within the authority's bounds (`Client::now`). A right clock gives what it gave.

**Tests.** `a_wrong_clock_gives_way_to_the_authoritys`, and the regression scene.

**Cost.** One more request, so a roster's faults are reported only once the authority answers.
