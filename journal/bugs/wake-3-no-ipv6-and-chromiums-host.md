# wake-3: every second push failed without IPv6, and the manual lacked a host of Chromium

**Found by** an independent tester of what Postern assumes of libraries and platforms.

**How it showed.** Under `ipv6.disable=1`, calls to a service with both kinds of address failed in turn. With the manual's `--allow` list, a browser whose endpoint is at `jmt17.google.com` was never woken.

**Cause.** Addresses take turns at being first, and ureq does not go on to the next after `EAFNOSUPPORT`.

**Fix.** A look-up leaves IPv6 addresses out if no such socket can be opened. The manual lists both hosts.

**Test.** `test_pushes_fail_on_a_host_without_ipv6.py`, `test_manuals_list_of_push_services_leaves_out_chromium.py`.

**Considered and dropped.** Taking turns only within the first address's family would never reach IPv4 where IPv6 connects and then says nothing.

**Cost.** One socket for each look-up.

**Review.** Only read. No find.
