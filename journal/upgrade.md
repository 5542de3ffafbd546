# Upgrading a live network

Programs from before 0.6.0 [are now turned away](floor-at-0.6.md), and [stored networks](floor.md#testing-what-older-releases-stored) have replaced their builds in the tests.

Each format had a test that opens a sample of version 1. None of those has an old and a new node talk to each other, which is what
an upgrade consists of for some minutes.

| how to get the old side | verdict |
| --- | --- |
| Folders that 0.1.0 wrote, checked in | Quick, but their bundles and grants expire, and nothing old runs |
| A stand-in that speaks the old protocol | It would share our idea of what 0.1.0 does, which is the thing to be tested |
| Build `1779796` from the history | **Chosen** (`tools/build-releases`). It costs a second build |

The load comes from the release's own `postern-fleet`, so its phones stay on the old library throughout, and both the old and the new checker
judge that history. Phones that are updated are played by the command, first the old and then the new on the same folder.

A node is killed 14 times, from 1 to 250 ms into its first starts, and a phone's first open every 250 µs until one finishes. That samples the
moments of a migration; it does not enumerate them.

## What it found

**An old relay never finished a merge from a new one.** The new one sent logbooks, a part that 0.1.0 does not know. We had taken it for granted
that an unknown field is passed over, as it is everywhere else in that release. But its merge counts a part that it has not kept as a failure, rightly.
So `status` never said that all was well between two zones, and an old relay that restarted would not have become whole. The asker now says whether it wants them.

**The new command cannot read an old authority's status.** It shows every relay as not heard yet. Operators keep the old command until the authority is upgraded.

## What we could not do

A phone on the old library is not told plainly that it must be updated. Once it has joined, that library shows no text from a relay, only reasons from a
fixed list, and none of those is true of it. It says *delayed*, with no reason. The operator is told, by `postern why`.

# From 0.2.0 to 0.3.0

The tests now start from either release. They upgrade it live (0.1.0 by way of 0.2.0), or stop it and let 0.3.0 open its folders. Besides the mail, they compare each row of
the lists of devices, grants, missions, operators, revocations, quarantines and the audit before and after. No stored row was lost. One prints differently: a leaving's audit entry no longer repeats its edges.

## An untagged grant looked like a leaving

0.3.0 addresses an order by the tags on grants, and the authority signs every grant anew to add them. An empty list of tags meant both "from 0.2.0" and "the sender has left all
these missions". So an updated phone that met a grant of 0.2.0 took its recipient for an outsider: `send --mission` was refused, and with some grants signed anew it would have left members out.

| option | verdict |
| --- | --- |
| Tell operators to wait before they update phones | Phones update themselves, and nothing shows when the signing is done |
| Close the authority until all is signed | An outage for every bundle, for the sake of orders |
| Let the field be absent, and go by the grant's mission names until it is there | **Chosen.** Relays already refuse such an order with a reason that the sender retries. It costs 3 bytes in a grant whose sender has left |

One run on a crowded machine, with 24,000 devices, 456,000 grants and three relays: an order on the last grants, queued at once, came 27 s after the nodes were started, and a revocation committed meanwhile.

## The steps out of order

| what is done | result |
| --- | --- |
| Whole zones in turn, as the package does on shared machines | An old authority node exits at the first entry of a new leader. The history under load keeps every promise |
| The authority before its relays | An old relay does not say which checkpoint it has saved, so it counts towards no commit, and `status` said that all was well. It now reports `relay_outdated` |
| A phone before the relays | It collects. What it sends waits, with the misleading words "the request is malformed", and goes after the upgrade |
| Nodes put back on 0.2.0 | They refuse their folders and harm nothing |

The first run of whole zones passed by luck, since an old node happened to lead to the end. The test now pauses old leaders until a new one has taken over.

## What stays

- An order that 0.2.0 queued has no tag. Someone who has left gets it if another mission or an explicit grant keeps the edge open.
- Relays of 0.2.0 kept no times of commits. A revocation of that release that a restored backup lacks gets the time of the restore.

# From 0.4.0 to 0.5.0

The tests' stores are small, and their kills all come within 250 ms of a start. But a relay sorts an old journal into runs only seconds later, and only if 256 KiB wait.
These runs, on one crowded machine, were made for that gap and for mixed releases. None lost anything.

| run | result |
| --- | --- |
| Each of the four releases stores 400 bundles and a backup. 0.5.0 sorts them, is killed, and restores that backup | All come, in order |
| 0.4.0 stores 300,082 bundles on each of three relays. Each is converted alone, so that no peer can hide a loss, with 8 kills in its start and 5 in its sorting | Each has 300,082. 0.4.0's fleet then collects them, and its checker passes |
| An authority with 10,602 devices and 107,501 grants is killed 30 times in its first starts, and then restored from 0.4.0's backup | Every row is as before, both times |
| The manual's steps, on 3 relays and on 6, with 25 kills in each node's first starts and one wiped relay. Both releases' fleets play `chaos` without files and alerts, beside seven phones of both releases that send files, urgent bundles and orders | 162,275 accepted bundles pass the checkers. 8,625 texts come once and in order. In the second run, where each file's end was recorded, 558 files came whole and 671 ended as `unsupported` |
| The authority is upgraded while one, or two, of three relays stay on 0.4.0 | 5,382 texts come, 210 of them from orders to the whole fleet. With two old relays most files wait, and come after their upgrade. Meanwhile `status` shows partitions short of copies, and says to finish the upgrade |

A card says that its phone takes files only once the phone has connected under the new authority. Until then files end as `unsupported`, also between updated phones. The manual had not said so.

## A large `device.db` on a nearly full disk

| store of 0.4.0 | stops with | converts with |
| --- | --- | --- |
| 20,000 unconfirmed bundles, 65 MiB | 0 MiB free | 1 MiB |
| 20,000 accepted, 46 MiB | 1 MiB | 4 MiB |
| 20,000 queued, 87 MiB | 6 MiB | 8 MiB |
| 100 queued for 1,000 recipients each, 44 MiB | 12 MiB | 16 MiB |

It says that the disk is too full, and opens whole once there is room, also after kills. 0.4.0 does not open it meanwhile. The manual's 200 bytes a bundle were too few, and it now says 400 a copy.

## 0.4.0's own programs against 0.5.0

| what | result |
| --- | --- |
| Its 132 tests of the command | 110 pass. 10 open a converted folder with the old library, and 5 use idempotency keys with failover on. The others expect the old version, 1,024 partitions, urgent wakes, an audit without refusals, the old counts of `--issued-by`, a private route of the console, or a refused discard after a release of nothing |
| Its examples | Kotlin's passes, and Rust's is unchanged. Python's stops at its idempotency key with failover on, and passes without it. 0.5.0's, with tickets, passes on a network of 0.4.0, as step 2 needs |
| Its Python client | Is turned away, since it does not set `wants_ends` as its own manual asks. With that set, 121 of 122 tests pass. The other expects `Collect.abridge` |

## Fuzzing

`fuzz/run` got 17 decoders more, 33 in all. Three minutes of each, 132 million inputs together, found nothing. The slowest (`wss`, `database`, `photo` and `sheet`) had only 15,000 to 40,000 each.
A frame that decodes can still break what reads its values, so the target `relay` plays a file's frames against three whole relays. It is slow, and had only 19,380 inputs. Its seeded test keeps only mutations after which every frame
still decodes, and passed 15,000 seeds.

Stores are fuzzed by edits to sound files, so a parser behind a checksum seldom sees a wrong byte. Not fuzzed: what a device does with a relay's decoded frames, a relay with a peer's, a backup's heading, and the HTTP APIs' JSON, which schemathesis tries.

## Installing

With no WebAssembly target installed, the demo passes from a fresh clone, from the unpacked package and after `cargo install --git`. `./test` builds and starts in that clone. The package lacked `app/README.md`, to which the manual links.

# From 0.6.0 to 0.7.0

All of this ran on one crowded machine, with a load of 140 to 180 on 32 cores. So it shows what is kept, and says nothing of speed.

## The guide's steps under load

The heavy scene `test_upgrade_under_load.py` follows the guide on six relays, and kills each node six times in its first starts. The fleet of 0.6.0 plays `chaos` on 201 devices.
Beside it, a gateway with a standby gives a mission its orders, two phones answer with files, one sleeps, one leaves, and five are stolen at different steps. Each thief then tries both versions' programs.

| run | the fleet's history | the scene's own phones |
| --- | --- | --- |
| 1 | Failed, by our mistake: its orders to everyone also went to the scene's phones, which it does not record | Nothing lost |
| 2 and 3 | Passed | Stopped by our mistake: they took the notices of stolen senders for losses |
| 4 | Passed | Nothing lost |
| 5 | **P2 broken, for 374 handovers on one edge.** See below | Nothing lost |
| 6 and 7, the scene as it is now | Both versions' checkers pass 53,725 and 53,808 accepted bundles | 155 and 226 orders, 399 and 404 reports, and 133 and 135 files came once, whole and in order. No thief got anything |
| 8 and 9, at `19a01462c` | Both checkers pass | The same, with 195 and 124 orders, 321 and 334 reports, and 108 and 112 files |

**A revocation while the authority is stopped held nothing, if one followed the guide.** A command learns the relays from a leader on 0.7.0, so at that step it knows no keeper but the nodes, and those are all stopped.
The guide now says to start one node first, which keeps the request. The scene does so, and has the thief try before the repeat.

## A leak that was the driver's

In run 5, an edge was revoked and granted again 243 ms later, while its sender queued files of 6 MB. The ten findings that were printed name two ids, and 374 is about one such file's chunks with its bundle.
The driver noted the time, then made and sealed the file, and only then queued the bundle. So a bundle that was queued after the revocation, which may go under the new grant, stood in the history as older. The driver was up to 3.5 s behind in that round.

| a send, a revocation 50 ms later, and a new grant after another 240 ms | P2 |
| --- | --- |
| 0.6.0 alone, with 240 bundles of 60 KB | Held |
| 0.6.0 alone, and 0.7.0 alone, with files of 80 MB | Held. No file went |
| The same with files of 500 MB, which take longer to seal than a new grant has to wait | Broken in both, for every file |
| 0.7.0 with files of 500 MB, and the time noted after the sealing | Held. The files come |

So it takes no upgrade. Run 5's history was not kept, and this cause is inferred from the match. The present driver notes the time when it queues. That of 0.6.0 cannot be changed, so the scene sends no file on the three edges that `chaos` grants again. Small bundles still race those revocations, and files those of devices.

## What was stored

Samples covered the nodes and phones of all six versions, and the app of 0.5.0. None had a gateway's unconfirmed events, idempotency keys and unsent files, and only a heavy scene opened the app's store of 0.6.0. Three new samples have those, and all opened whole at once.
In Chromium, the app of 0.6.0 also updated itself with read, unread and unsent mail, and then sent what had waited. As before, the samples of 0.7.0 are left to the next version, which can build it by its commit.

## 0.6.0's own programs

| what | result |
| --- | --- |
| Its 1,115 commands and options, by `--help` | All still exist |
| 38 command lines from its manual, with `--yes` where they ask | All work |
| Its examples for Python, Node and curl, and the guide's `field.py` | All work. Those for Rust and Kotlin have not changed |
| Its two OpenAPI descriptions | Nothing is gone but a page's limit of 1,000 events |
| Its Rust interface and alert rules, by reading the difference | The guide lacked `superseded`, `Draft.latest`, `Bundle.maybe_late`, the consumer of `read_page`, and reloading `alerts.yml` |

## Installing

Both commands of the README pass in a fresh clone, `./test` with 2,046 tests. The demo also passes from the Debian package and after `cargo install --git`. Those two ran with no checkout in sight. With each, an SOS reached an officer's page in Chromium, the console opened, and a stolen phone got nothing.
The package was installed on a clean system and over that of 0.6.0, served the app, and was purged. The machine has no running systemd, so each unit's command ran under its user and capabilities, but not in its sandbox. `systemd-analyze verify` passes the units.

## On the final code

These passed again on the code of `a064bb6cb`, after which only documents changed: the upgrade under load twice, the app's update in a browser, the samples of the app and the gateway, 0.6.0's commands and examples, the demo in a fresh clone, the Debian package over that of 0.6.0, and `cargo install --git`.
