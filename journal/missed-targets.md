# The targets that 0.7.0 misses, and why

[Performance](../docs/performance.md) has each figure's method. This page gives each miss its cause, and says how well that is known. *Not traced* means that nobody has found it.

## The main job

Where a row has two figures for the whole target, they are those of [its first run](where-the-time-goes.md#the-whole-target), with 36 drivers, and [its second](where-the-time-goes.md#the-whole-target-again), with 60. Hosts took 11 to 15% of the relays' cores in the first, and 18 to 23% in the second.

| target | measured | cause |
| --- | --- | --- |
| The incident: reconnect p99 of 1 s | 4.3 and 8.7 s | First, drivers that had lost half of their cores. Without them it was about 1.3 s. Second, [a relay that had lost 62% of its cores](bugs/custody-1380-heirs-in-the-incident.md) beside a dead one and one on an old disk, and phones with only one relay that could serve |
| Its longest, 5 s | 192 and 65 s | First, [the phone knew only former custodians](bugs/custody-1660-all-custodians-are-former-ones.md), which is fixed. Second, that starved relay |
| Its accept p99 of 1 s, and live delivery p99 of 2 s | 0.996 and 10.7 s; 1.1 and 30 s | The slow accepts ended most often at the same relays. We think that their second copies waited for the starved one, but that is not traced |
| Everyone comes online: reconnect and accept p99 of 1 s | 10.2 and 1.7 s; 2.5 and 0.67 s | First, two starved drivers. Second, four drivers had 70% of the slowest phones. The others had about 1.2 s in both runs, and most of their slowest were sent on by a busy relay |
| A zone dies: reconnect p99 of 1 s | 0.96 and 3.8 s | Nearly all of the second run's slowest were due in the first 10 s, and 84% had a custodian among four that had lost about half of their cores. With a zone dead, a verdict needs both custodians that are left |
| A zone dies: accept p99 of 1.5 s | 2.2 and 4.1 s | Half or more of the slow accepts were due in the first 10 s, while senders found their relay dead and moved. Why that takes so long is not traced |
| No phone stalls | Up to 66 and 89 s, for a few that were connected | [Not traced](bugs/phone-1661-a-few-phones-stall-for-a-minute.md) |
| The revocation of 30,000 in 12 s | 19.9 and 15.5 s | 10 s are the wait for the leases of relays that are cut off. [Then the answer waits for the phones' cards](where-the-time-goes.md#the-revocation), by our reading of the code. That part is not traced |
| The incident on one disk: reconnect and accept p99 of 1 s, and the longest reconnect of 5 s | 2.2 to 7.5 s; 2.0 to 8.1 s; up to 9.9 s | [Not traced](bugs/custody-1381-a-late-tail-on-one-machine.md). We suspect the shared disk: with the data in memory, on another machine, a later build had at most 0.67, 0.39 and 1.7 s, and 0.6.0 lost its tail too |
| An election beside a slow disk stops deliveries for 4 s | 4.8 s | It took 3.7 s with no revocation under way. [The other second is not traced](elections.md) |
| 8 µs of the relays' CPU for a bundle | 14 to 16 µs | [A flat profile](halving-the-work.md#what-holds-it-back). All the steps that we know of would leave 11 |
| Twice Valkey's rate, at 36 µs | 1.3 times, at 58 to 63 µs, in 0.6.0 | [Cache misses, and a system call each way for nearly every message](speed-against-valkey.md#the-profile-after-that-and-what-holds-it-back) |

## A full relay

| target | measured | cause |
| --- | --- | --- |
| 0.02 reads for a bundle | 0.033 | [Twelve sorted runs stay unmerged](floods.md#what-is-left), since a merge would miss the target for writes |
| A start in 1 s, or 3 s cold | Up to 1.3 and 3.3 s | [The disk takes 2.2 s for the indexes](floods.md#the-start), and only decoding overlaps with that |
| The longest turn, 20 ms | 233 ms | Not traced |
| 40 bytes of memory for a bundle | 27 to 84 | Why the runs differ is not traced |

## Phones and servers

| target | measured | cause |
| --- | --- | --- |
| Files at 200 MB/s | 137 to 197 | [An upload waits for the first relay's one thread](files.md#speed), which copies each chunk to two peers. Downloads are not traced |
| A file's command in under 32 MB | 30 to 34 | [The allocator keeps freed memory](files.md#speed). Giving it back at once doubles the processor time |
| 90% of a slow link, with BBR | 85 and 89% | Not traced |
| An SOS behind 1,440 positions in 2 s | 2.7 to 6.5 s, and 280 s behind a valid message | [In the last case each expired bundle sends a header of its own](latest-value.md#figures). The others are not traced |
| An order to the whole fleet in 3 s, or 15 s for 400,000 | 3.2 to 3.9 s, and 21 s | [The sender keeps four records for each copy](whole-fleet.md#on-a-quiet-machine), on one thread. What it costs other senders is not traced |
| 10,000 orders a second through the gateway | 9,100 to 9,400 | [Most of its work is under the device's one lock](gateway.md#speed), and much of that in the store |
| 16,000 reports a second, and a million in 30 s | 5,200, and 54 s | [The test's ten cores accept only 10,000 a second](gateway-rate.md#at-full-size), and one thread opens and stores each report. Which of the relay's limits binds is not traced |
| The desk's 40,000 positions in 0.3 s | 0.32 s at worst | Not traced |

## The authority

| target | measured | cause |
| --- | --- | --- |
| 5 million grants in 25 s | 77 s | [Signing alone takes 35 s of CPU](national-fleet.md#five-million-grants), and the leader's one thread waits for it |
| The leader in 1 GB | 1.2 to 1.5 GB, and up to 2.2 GB with 60 relays | [A grant takes about 140 bytes](national-fleet.md#five-million-grants), and an import's plan 200 MB. The rest with 60 relays is not traced |
| Revoking 30,000 in 0.5 s | 3.6 s | [The answer waits for a signed card for each phone](bugs/restore-544-many-revoked-phones-get-no-word.md) |
| A revocation in 1 s beside a hub's change | 1.1 to 3.9 s | [The change's first entry walks all the hub's grants](hubs-in-parts.md#what-is-left). That is from reading the code |
| 40,000 phones fetch their grants in 10 s | 14 s | [One driver checks all their signatures](national-fleet.md#grants-that-took-a-minute-to-reach-phones), which real phones would share |
| A revocation in 1 s with 1,000 relays | 1.1 to 2.9 s | Not traced |
