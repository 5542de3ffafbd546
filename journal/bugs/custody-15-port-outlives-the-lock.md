# A restarted relay gave up on its own predecessor's port

**Found by** an independent tester of clocks and reboots, on a busy host.

**How it showed.** A relay that was killed and started at once exited with "Address already in use", and stayed down.

**Cause.** A killed worker lets go of its folder's lock before its sockets. On a host that is busy with nftables, the gap was seconds. The supervisor took any failure after 3 s for a mistake in the set-up.

**Fix.** A worker that has the lock waits up to 30 s for its two ports, and logs that at once. A second relay on the same folder still fails quickly, on the lock.

**Test.** `a_port_that_comes_free_is_waited_for` in `relay-node`.

**Cost.** A port that another program really has is an error after 30 s, and not after 3 s.
