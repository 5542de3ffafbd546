# roster-22: a grant's row counted though it said `Revoked`, or began in nine years

**Found by** an independent tester of the operator's tools.

**How it showed.** `grant sync` renewed a row whose status was `Revoked`, and `grant import` granted at once a row that was valid from 2036. Both exited with 0.

**Cause.** Only rosters were searched for columns that are not read and yet matter.

**Fix.** A status that does not say that the row is in force stops the run, and so does a start that has yet to come (`sheet/grant_conditions.rs`). Nothing is guessed: such a row might mean "leave it out" or "grant it anyway".

**Tests.** `a_grant_that_has_ended_or_has_yet_to_begin_stops_the_run`, and a scene.

**Cost.** Such a file goes in only without that row or column.

**A reviewer's finds.** The first fix also stopped at `Approved by`, at `-` under `Revoked`, and at a start that is past in either order of day and month. Those pass now. A status in another language, or `OH` under `State`, still stops a file of grants.
