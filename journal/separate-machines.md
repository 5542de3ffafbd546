# Separate machines, and what stood in for them

## The problem

One machine has one disk, one clock and no distance. The plan was four runs on virtual machines: real faults, the incident in three
regions, ten times the fleet, and 1,000 relays. Machines were scarce, so much was first tried on one. Requests were often turned down,
and of 87 machines asked for at once, 25 never came up. That is why the two large runs put several relays on a machine.
The figures are [with those of release 0.1.0](figures-of-0.1.0.md#regions-power-cuts-and-large-networks). Those of the rehearsals on one machine are in `docs/performance-machines.md` as of `02e0e92`.

## Standing in

| need | options | chosen |
| --- | --- | --- |
| Power loss | SIGKILL keeps the page cache. The simulator drops unsynced writes, but on a disk of its own, so it cannot see a missing `fdatasync` in the real one | ext4 on a loop device. The long run shut it down without a flush; the test copies the image from under the mounted file system, which needs no `ioctl` |
| Distance | This kernel has no `netem` | The proxy that the driver already had for cuts, with a delay: `--round-trips`. It ends TCP, so it shows round trips but not loss or congestion windows |
| One-way partitions | The proxy cuts both ways | A user and a source address for each node, and blackhole rules. A new connection fails at once there, where a real one would hang |

With the relays' fsync removed, three power losses cost 6,947 of 32,456 accepted bundles. `fence::power_loss` now keeps that check.

## What broke on a few machines, and on one

**12 machines: a rolling restart during a repair needed an operator.** The restarts began 36 s after a relay was destroyed, before its
replacement was due. Every boot starts as not whole, so 255 partitions were left needing the dead relay, and stayed *delayed* until it was written off.
`write-off` warned that bundles might be lost; none were. Nothing changed but the guide, which now says to wait for `All is well.` first.
A relay that could prove that its disk is the one it stopped with would avoid this, and is not built.

**12 nodes: one death and one blip needed an operator.** A relay was destroyed. 24 s later a relay of another zone was deaf
for 15 s. The planner replaced both seats of their 86 common partitions. The deaf one came back whole, yet those partitions stayed *delayed*
until the dead one was written off: two new custodians cannot vouch for each other, so each needs every former one. Replacing only
the seat that has been silent longer avoids it. The planner now does that (`85fc994`), and in the same run again no partition waited for the write-off.

**12 relays, far apart: repair time is exposure.** In the incident a southern relay dies 15 s after a western one was replaced.
In one of three runs, one partition had not been taken over by then. Its new western custodian and the rebooted southern one each needed the
other to be whole, or the dead relay, and waited 5 minutes for it. That is the right answer, since a reboot may hide an old disk and a bundle could
have been on just those two. A merge fetches 512 KiB a round trip, which is 4 MB/s for one partition at 120 ms. But this build also had
a merge that could repeat for ever with a peer cut from the authority, since fixed, and the machine was overloaded. I did not separate the three causes. One run after that fix, on a less busy machine, did not show it.

**5 million grants: nothing broke, but the import was slow.** The leader had used 95 s of CPU when I stopped it. It signed
and encoded every grant for the relays on one thread, and now uses up to four.

**600 relays: the recorder broke.** The checker reported 92 handovers after a revocation. My first fear was the commit rule at
scale. But the relays had applied it in time, and frames shared their arrival times in batches: the kernel stamps a read with its newest
bytes, and the starved driver read seconds late. A `handed` time from a late read is only an upper bound. The same
probably gave the full-disk run its one late handover. The driver now dates each frame apart (`f26c3cf`), and that run then passed.

## A fault that did nothing

The first full disk passed without ever being felt. For 30 s the relay lived on its preallocated segments, and the leader on
the few blocks that ext4 had left. It took a run with 12 KB bundles for relays to say that they were full, and two minutes for the leader to exit.
A fault test has to show that the fault was noticed.

## What broke at 60 relays

**Devices never came home.** The incident met its targets at the first try. But in the purge, a minute after every relay was well, accept
p99 was 202, 84 and 166 ms by zone, against 56, 56 and 97 before, and the median live delivery had doubled. The purge was not the cause. A device that
had failed over stayed with the far custodian for as long as it was online, which on one machine costs nothing and so had never shown.

| option | verdict |
| --- | --- |
| The far relay sends the device away | It cannot know whether the device reaches the near one. Not built |
| The device redials the address that it knows | That relay may have been replaced, and the list was refreshed only every 10 minutes. Not built |
| It asks for the custodians, dials its zone's beside the working link, and changes over on a fresh lease | Chosen. The purge then gave 51, 53 and 108 ms |

It tries only if the near handshake was 20 ms quicker, or is unknown, and not during a backlog or an upload. The tests are in the device's `failover` rules.

**The west's tail is smaller, and not fully explained.** An earlier minute on 60 relays of one core (`d2b5f29`, 5,000 sends a second, every promise held) gave 116 ms for a target of 100, and I had blamed photos, or a first custodian in
the north. As many sends on two cores gave 97 and 91 ms, and bundles for one recipient had a tail like that of orders. The tunnels between machines took
twice the CPU that the relay did, so it was probably in part a queue for the one core. But builds and workloads differed too, the like workload gave 101 ms on four cores, and I did not go back to one core to prove it.

**A revocation took 770 ms, of which 360 were the driver's.** It opened a new connection for each, which is three round trips to a leader 120 ms away.
It now keeps one, as `postern revoke` has one from its preview. What is left is four round trips: to the leader, the log, the furthest relay, and the log again.

## What broke at ten times the fleet

**The grant import never ended.** The leader was mostly idle, and its memory rose and fell every 38 s. The socket showed why: 407 MB of rows took 20 s to upload, and
then the leader logged them, four batches a round trip, without a word. The client's 30 s ran out, it closed the link, and the driver asked again. A longer timeout would
only move the size at which that happens. Now an upload that advances counts as progress, and the leader reports while it logs and while it waits for relays.
Tests: `slow_upload`, and `the_operator_hears_of_an_import_whose_rows_are_still_being_logged`.

**One death delayed a partition for six minutes.** The planner was evening out the load. Under 4 s after a western relay was killed it still counted as up, and a
placement went out. After it one partition had a new southern custodian beside the dead western one. Accepts stalled for up to 8 s, which fits the wait for the dead relay's lease.
A minute later the west was replaced too, and both newcomers needed the dead relay. 102 reconnects were still waiting when it was started again. Nothing was lost.
An optional move now wants all three custodians heard within 1.5 s (`no_move_begins_beside_a_custodian_that_has_just_fallen_silent`).
**That narrows the window and does not close it:** waves of moves took 8 to 24 s at this size, and a death during it does the same. The newcomer could become whole from its predecessor and
the surviving custodian, since between them they hold every accepted bundle. That changes the rule on which *caught up* rests, and is not built.

**The drivers were too few.** The first run's reconnect p99 was 12 s while no relay used more than about one core. By driver, the p99 ran from 0.5 s to 28 s in step with its CPU,
and the three that were saturated had all the figures above 5 s. The driver's own lag, 45 ms at p99, gave no warning: it times the start of an event, not the opening of what arrives.
With 42 drivers in place of 27, and a newer build, the p99 was 1.18 s.

**The backlog overloaded the relays, in the second run only.** With more drivers it went in at 2.6 million bundles a second. Relays answered *busy* 7,610 times, and the longest accept took 23 s.
That is the back pressure working, in a phase that has no pace; I did not trace the 23 s. Nor did I shorten the three minutes in which a returned relay gets its share back, a wave at a time.

**The history did not fit.** It is 87 GB. A sample of recipients would have been honest but partial. Every check judges one edge at a time, so `postern-fleet split`
deals the lines by recipient, and each driver checks one part. All 215 million accepted bundles were checked, in under a minute. My first design sent a device's
*caught up* lines only to its own part, but one check reads the sender's too, so they go to all.

## What broke at 1,002 relays

Nothing. Two worries came from reading the code. A placement went whole to every relay, about 200 MB for each change; it now goes as a patch.
And a relay keeps every link that it has forwarded over. After 75 s the mean was 162 sockets, devices included, and the most 530. A longer run would come nearer
to one link each way for every relay of the zone. This run was too short for rebalancing, and offered a fixed load, so it says nothing of the most that 1,002 relays carry.
