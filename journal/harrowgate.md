# Getting the full incident under a second

The figures of release 0.1.0 are on [their own page](figures-of-0.1.0.md#the-harrowgate-incident-on-one-machine). The run numbers on this page are those of the first four runs.

## The first four runs

A virtual machine with 32 AMD EPYC cores, 125 GB and one ext4 disk, shared with builds and tests. Seed 1. Waits run
from the scheduled moment. Backlogs were mostly in the page cache, and the history was kept in memory.

| | target | run 1 | run 2 | run 3 | run 4 |
| --- | --- | --- | --- | --- | --- |
| Code | | before the endless merge was fixed | `e1b1291` | + cleaner's pace | + memory given back |
| Driver threads | | 24 | 24 | 48 | 48 |
| Other work during the storm | | about a fifth of the CPU | about 30% | under 5% | about 5 cores |
| Load average then, own work included | | 110-125 | 155-165 | 95-110 | 80-140 |
| **Reconnect to caught up, p99** | 1 s | 35.7 s | 53.7 s | **0.87 s** | 5.8 s |
| Median | | 7.9 s | 21.7 s | 0.16 s | 0.44 s |
| Worst | 15 s | 57.8 s | 77.7 s | 3.8 s | 14.9 s |
| With two custodians out (their worst) | | 0 | 0 | 1 (0.4 s) | 121 (5.4 s) |
| Accept p99 during the storm | | 27 s | 48 s | 87 ms | 505 ms |
| Accept p99, steady and in the purge | 1.25× | 22, 99 ms: 4.6× | 89, 163 ms: 1.8× | 63*, 19 ms | 17, 19 ms: 1.12× |
| Live delivery p99, the same | 1.25× | 12, 16 ms: 1.3× | 59*, 18 ms | 31*, 7 ms | 8.4, 9.6 ms: 1.14× |
| Revoking 3,000, all relays healthy | 100 ms | 127 ms | 131 ms | 70 ms | 102 ms |
| The same with four silent | 11 s | 8.8 s | 8.9 s | 9.1 s | 8.8 s |
| Largest relay, during the storm | 200 MB | 248 MB | 209 MB | 186 MB | 172 MB |
| Largest relay, whole run | | 248 MB | 233 MB | 205 MB | 202 MB |
| Importing 500,000 grants | 20 s | 14.2 s | 12.9 s | 11.4 s | 13.8 s |
| Cores in the incident: relays, devices | | 11.0, 11.2 | 8.2, 9.4 | 9.9, 12.4 | 9.2, 11.7 |
| A cut relay had just taken over custody | | yes | yes | yes | no |

\* Other work disturbed the steady phase, so the ratio means nothing.

The [baseline](baseline.md) was then run only at scale 0.1 (12 relays), once, at the same time as the code of that day.
The machine is not saturated at that size, and reconnects were no faster.

| | baseline `0f77213` | `2c4229d` |
| --- | --- | --- |
| Reconnect p99, worst | 269, 535 ms | 281, 567 ms |
| Relays' cores in the incident | 2.6 | 1.2 |
| Largest relay | 194 MB | 138 MB |
| Accept p99 in the purge | 11 ms | 13 ms |
| Revoking 300, healthy and with silent relays | 47 ms, 8.7 s | 23 ms, 8.9 s |

## What holds it back: one machine's CPU

The storm delivers 100,000 bundles a second. A profile of the whole machine during run 3:

| who | share | of which |
| --- | --- | --- |
| The devices | 58% | Over two fifths is one Ed25519 check and one X25519 agreement a bundle |
| Relays' loops | 26% | Flat: logic, then system calls, TLS and allocation |
| Relays' disk threads | 10% | Mostly commits |
| Idle | 3% | |

With so little to spare, any other work makes arrivals outrun service, and waits then grow until the storm ends. In run 1
the median rose from 0.3 s to 15 s. In run 4 it doubled, and p99 went from 1 s to 5 s, just when other work went from 2 to 5 cores.
Real devices bring their own processors. We did not make the driver skip their cryptography, since it would no longer be the real library.

Run 3 differs from run 2 in three ways: a quiet machine, the cleaner's pace, and 48 driver threads for 24. We did not
separate them. Run 4 adds returning memory, whose page faults and `madvise` took about 1% of the machine in a later profile.

Not tried, and the next thing: relays use 7 cores for the steady 5,700 accepts a second, because 60 processes each
wake and sync for single messages. Receipts start a commit although nobody waits for them.

## Cheaper devices

In the storm a device spent 30% on Ed25519, 22% on X25519, 7% on deriving public X25519 keys (mostly its own, again for each bundle) and 9% in the
allocator, nearly all of that on cache misses in free lists. We had suspected the history writer and system calls: about 1% and 9%.

| µs, least and median of 400 samples on a busy core | `aws-lc-rs` | dalek as built by default | dalek with IFMA |
| --- | --- | --- | --- |
| Ed25519 check | 31, 44 | 37, 53 | 25, 27 |
| With the key parsed | 30, 44 | 33, 43 | 21, 23 |
| In a batch of 32 | | 16, 26 | 15, 19 |
| X25519 | 21, 21 | 42, 44 | 46, 48 |

- **IFMA, where the processor has it.** dalek compiles that code only on request, hence `.cargo/config.toml`. Other processors, phones among them, keep `aws-lc-rs`.
- **No batches.** A batch accepts some signatures with a small-order part that a single check refuses, and which ones depends on the batch.
- **HPKE stays in rustls.** It parses the private key for every bundle (6 of 32 µs) and makes half of the allocator's misses. Composing
  RFC 9180 ourselves might save a tenth of a device's time, but would be our own cryptography.
- **Fewer allocations:** store keys are inline, and a record is encoded once at its size.
- **Huge pages for the driver.** It had lost them by accident, since a workspace build gives it the relays' allocator features.

Four drivers ran side by side, each sending and then collecting 600,000 bundles. The X25519 samples, which none of this changes, agreed within 2%.

| driver | µs for each bundle, sent and received | in the allocator |
| --- | --- | --- |
| Before | 213 | 27 |
| With all of the above | 190 | 20 |
| That with glibc's allocator | 211 | 30 |
| That with huge pages too | 207 | 29 |

Keeping parsed keys came after this comparison.

## How long a run must take

The timed phases are 271 s, and a whole run at scale 0.1 took 352 s. At scale 0.1 the fill took 220 core-seconds and the final drain 150, most of it cryptography. Ten times that is two
minutes of all 32 cores, before set-up and checking. So we see no way to 7 minutes with the sizes and checks as they are. The one long wait that we found, 31 s
for repair at scale 0.1, looks like the planner's waves moving a quarter of a zone back, and at full size only a twentieth moves.

## The cleaner paid itself

Accept p99 in the purge was 4.6 times the steady one, all of it from the first four seconds. We suspected the purge loop or the
reissued cards. The profile showed sweeps. The cleaner earns credit for every appended byte, and its own moves are
appends, so a mostly live segment was rewritten in one turn and put 8 MB before the next commit. Moves now earn nothing, a
burst is at most 1 MB, and the pace follows the store's size. Accept p99 in the purge: 99 and 163 ms before, 19 and 19 ms after.

## Memory was the allocator's

| option | result |
| --- | --- |
| No huge pages | 192 to 133 MB in a small run. Kept, but the full run still reached 248 MB |
| The cleaner's pace | 233 to 205 MB |
| Default purging | Three relays with the same million bundles rested at 65, 104 and 198 MB of heap |
| `MIMALLOC_PURGE_DELAY=0` | 48, 48 and 55 MB. Not chosen: each freed page would cost a system call. We did not measure that cost |
| A forced collection twice a second | Chosen. 172 MB in the storm and after it |

One peak of 202 MB remained, in the lead-in. At scale 0.1 the samples put it at the replacement, not at the stop for the copy: the largest
relay went from 66 to 119 MB in three seconds and stayed there. The others followed during the storm, while they held ever less. A collection
reaches only the caller's heap, and the eight read threads had one each. They now collect half a second after reading. At scale 0.1 the
largest relay fell from 130 to 89 and 100 MB in the storm (two runs), and from 137 to 114 and 109 MB in the whole run.

The first million bundles cost 44 B each and the second 29 B. Reading the scrub's segment in pieces would save 8 of the 44, which still misses 32, so we left it.

## The 27 s that we blamed on the planner

At scale 0.1, a quarter of the reconnects once waited for a dead southern relay from the moment that a northern one restarted,
and 43 partitions were reseated just then. We took the reseating for the cause. It was a bug: a relay's first report after a boot
called every fellow unreachable, so one that was only cut from the authority counted as dead. A fellow is now unreachable after 5 s of trying.

But that was most likely not the cause. A restarted relay cannot know that its disk is current, and a bundle that it shared only with
the dead one could be on neither of the two that are left. So *caught up* must wait, whatever the planner does. Later runs
were fast by luck, the baseline's too. Few missions land on every eighth partition, and so in one lane of the first placement. Each
northern relay then shares mailboxes with one southern one, and enrolment order decides which.

Shortening that wait needs proof that a disk was not rolled back, which a relay cannot have alone. We left the rule, and the
report now counts such a relay as out until the dead one returns.

## Revocation at the edge of its target

With all relays healthy, 3,000 devices took 127 and 131 ms before the cleaner's fix, and 70 and 102 ms after. A commit waits
for the slowest of 60 processes, here on one disk. With three relays, 200 devices took 16 ms. We suspected that reissued cards and testimony
get in front of the commit, but the leader already holds both back. Every relay did begin its purge at full speed just then, and now
frees 2,000 bundles a tick. The machine was too busy to show whether that helps.

## On an idle machine

At `cd2de6a`, with nothing else on the machine, reconnect p99 was 4.20, 1.24 and 0.77 s, and the baseline's 5.84 and 1.77 s. We had taken the 0.87 s of run 3 for
what a quiet machine gives. It is only one draw: two runs on an equally calm host differed by 1.6 times, and we do not know why. In the slow run of each, the
machine's cores waited 100 s or more for the host's, about 1% of the run's CPU time, and the same work took up to 12% more CPU. That fits a storm with nothing to spare.

The clear gains over the baseline are elsewhere: accept p99 in the purge (at most 1.14 times the steady one, from 7 to 9 times), the largest relay (half), and
revocation (50 to 93 ms, from 139 and 163). The baseline gave back more disk in the purge's first minute, 4 GB to our 3. It ran twice, not three times,
because the machine was ours for under an hour.
