# Hubs: work for what changed, not for every grant

In 0.7.0, [narrowed comparisons](narrowed-merges.md) replaced the relay's walks over all of a hub's edges.

## The problem

A dispatch server has grants to and from 40,000 phones. In 0.1.0 its next order after a renewal took 346 s. The
directory comes in frames of 64 papers, and after each the device rebuilt its index of names and walked every edge
and every waiting copy. Reading the code showed three more costs of the same kind.

| cost | now |
| --- | --- |
| Each frame walked all edges and waiting names | The directory keeps an index by peer and by name, and hands the outbox and the inbox only the edges that changed. Which of a name's grants counts is decided at each use, so nothing has to be ranked again |
| Each write by another process, and each refused call, reloaded everything (0.3 to 0.7 s) | A ring of 1,024 records names the edges and peers that each transaction wrote. A process that has fallen out of it reads all. Under 256 edges there is no ring, so a phone writes nothing more. A new process reads before it takes the write lock |
| An order's answer waited on the link behind every renewed grant | A poll verifies 256 papers. The other frames wait in memory, up to 64 MiB, and answers and pongs pass them. Parcels and verdicts keep their place |
| Each renewal cost three signatures for a phone | One. A card that is known, and an incoming grant that differs only in its number and end, change nothing and are not verified |
| A relay walked all of a connected hub's edges for each paper that concerned it | The session notes the changed edges. Only a Hello walks them all |

Pacing the directory at the relay was argued, not built: the kernel's buffers would still hold megabytes ahead of
an answer, and 0.1.0's relays would not do it. So was reading edges from the store on demand, which would end the
load at each start, but make every look at an edge able to fail.

## Figures

`bench/device hub`, without link-time optimization, on a 32-core machine shared with builds (load average 30 to 90).
They are only a guide. An order is timed from the call until it is accepted.

| build | orders during the renewal: median, p99, longest | new process, beside a follower | new process, with 80,000 renewals to fetch |
| --- | --- | --- | --- |
| Changed edges and the ring (unoptimized relays) | 35, 166, 220 ms | about 1 s | 10 s |
| Answers pass, 512 papers a poll | 26, 112, 189 ms | about 2 s | about 1 s |
| No needless signatures | 20, 83, 128 ms | 0.67 s | 1.85 s |
| 256 papers a poll, two runs | 11, 90, 116 and 6, 21, 40 ms | 0.91 and 0.55 s | 2.19 and 2.95 s |
| One frame a poll while the backlog grows, two runs at once | 12, 48, 89 and 12, 54, 94 ms | 0.75 and 0.69 s | 0.93 and 1.18 s |

At rest the median was 5 to 16 ms, and the longest 15 to 61 ms. Joining, with the whole directory, took 8 to 24 s.
The targets are 100 ms and 2 s. I expected the index to be the whole cure, and the first row shows that it was not.
Smaller turns then made the new process slower, as it verified between reads while its answer lay 20 MB down the socket.
The last row meets both targets, but had the quietest machine (load average about 30).

## Files that wait

A sender walked all open copies of its files in every poll, and for each file in each answer. `outbox/files/open.rs` now has an index for each step, all kept by one function.
A round of asking for receipts remembers one number, where it had a set of all that it had asked about. A recipient's unkept slips are indexed by edge, since each parcel asks for its edge's first.

In one run of `bench/hub files`, on 8 cores of a machine at a load of 180, the upload of 100,000 copies took 106 s. Before, it had not ended after 220 s.
An urgent order beside those copies then took 14 ms at the median, 88 at p99 and 118 at most. While files upload, each poll still looks at all copies that are uploading.

## What is left

- A new process reads every edge and peer: 0.3 to 0.7 s.
- These grow with what is outstanding, not with the grants: each poll looks at every edge with an unaccepted bundle,
  and each Welcome and each write by another process looks at every waiting copy. A round of `Watch` walks the edges ever used.
- At the relay, each Hello and each Collect still walks the hub's edges, and the comparison for *caught up* summarizes
  every incoming edge that has a queue. Nobody has measured that with 40,000 phones that all report.
- `contacts` and `send_to_mission` read every grant.
- The tests in `hubs.rs` count rows of the store. A new walk in memory would show only in the benchmark.
