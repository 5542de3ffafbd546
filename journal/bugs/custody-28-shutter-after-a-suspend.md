# custody-28: the shutter was open after a host's suspend

**Found by** a tester who read the kernel's code. No host was suspended to show it.

**Cause.** An nftables timeout counts ticks, and those stand still in a suspend. After the resume, the rest of the span was left, and a socket's bytes could leave before the kill landed.

**Fix.** Each deadline is also written as a rule on the kernel's wall clock, which goes on in a suspend. Either closes the shutter, so a wall clock that is set back opens nothing.

A relay on `0.0.0.0` also dropped other programs' IPv6 packets from its port. Its rules now name the family.

**Tests.** `the_wall_clock_closes_it_while_the_latches_are_open` puts the real kernel in the state that a resume leaves. `one_for_all_of_ipv4_spares_ipv6`.

**Cost.** A wall clock that is set forward by seconds closes the port until the next renewal, a few seconds later. Each renewal replaces a rule.
