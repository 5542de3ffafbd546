# `--timeout` held for each step

**Found by** a check on separate machines.

**How it showed.** `revoke --timeout 5s` took 9.2 s.

**Cause.** Each request, and the wait for the commit, made its own deadline.

**Fix.** All of a command's requests draw on one `Budget`. Time at a prompt does not count, and progress on a long request sets it back.

**Tests.** `a_commands_requests_share_its_timeout`, and the regression scene.

**Cost.** Each request still gets a second, so that `--timeout 0` reaches the authority. A command can overrun by that much for each.
