# A non-member's leaving destroyed orders unasked

**Found by** an independent tester of permissions.

**How it showed.** `mission leave ridge hq`, for a server outside `ridge`, committed without a question and said that nothing changed. The server's accepted orders ended as `not_member`.

**Cause.** The command asked only if a membership or an edge ended.

**Fix.** The answer counts such devices as `kept_out`. The command says so, and asks if any edge could carry their orders.

**Tests.** `an_outsider_writes_to_a_mission_but_gives_no_orders_in_its_name`.

**Cost.** A script that does this needs `--yes`.
