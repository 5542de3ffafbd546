# restore-218: an election beside slow disks stops deliveries

**Open.** Found by a benchmark. An independent review saw that the simulator's scene slowed the disks only after the election.

**How it shows.** If the leader's zone is lost while the other nodes' syncs take 2 s, deliveries stop for about 27 s on real processes. In the simulator, whose Raft is a model, they stop for up to 10.3 s.

**Cause.** The election and the new leader's first entries each wait for syncs, and together they outlast the relays' leases. [Second failures](../second-failures.md) has what was tried.

**Test.** `deliveries_go_on_through_an_election_beside_slow_disks` is expected to fail.
