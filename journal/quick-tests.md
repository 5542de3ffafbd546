# Quicker and steadier tests

**The aim of 15 minutes is missed.** With warm dependencies, the scenes ended after 18 minutes, and the logic tests, which take only spare time, later still. The scenes alone take about 12 minutes of 32 cores.

## The problem

CI took 32 minutes on 32 cores, and had failed because scenes shared a network: one added an interface, and another's Chromium
took that for a change of the phone's network. A run of one scene first linted and type-checked everything, and then each worker imported all 355 files.
The Rust clusters lost their leases beside any other stage, so the stages took turns. `./test` ran over 2,400 tests, for 26 minutes on two cores.

All figures here are from 32 cores that other builds shared, at loads of 60 to 150. `target/ci/times` has each run's stages.

## A process for each scene

| option | verdict |
| --- | --- |
| A fixture that moves the thread into a new network, under pytest-xdist | Threads of earlier scenes live on, in the old network. Collecting takes 5 s of CPU in each worker, so 100 workers would spend 500 s before they began |
| Collect once, and fork for each scene | **Chosen.** Its network, mounts, `/dev/shm` and process ids are its own, and all that it leaves running ends with it. It costs about 40 ms. It uses two private names of pytest, whose version is pinned |

One bug's scenes now start in 0.9 s, since files that do not name the bug are not imported, and the lints have their own script.
145 scenes, drawn at random but for seven, passed with 60 at once while the machine was saturated, in 90 s.

They keep the real disk. In memory their syncs would cost nothing, which is an easier test.

## Scenes are bound by the cores

We had expected them to wait, and 100 at once to take 7 minutes. Those 145 took 19.6 s each, and **6.5 s of CPU**. Setting a network up takes 2 s of CPU, an idle one 0.2 cores, and each command about 60 ms.
So 1,920 need about 12,500 s of CPU, or 9 minutes on 24 cores. An idle machine should need less, since these cores were crowded.

A fixed number is too many among browsers and too few among sleepers. `-n auto` starts another scene whenever under 75% of the cores are busy, up to three for each core, and never has fewer than one for four cores.
It thereby also gives way to the other stages. The slowest start first. Until a whole run renews `slowest.txt`, its rows without CPU seconds are guesses from the sleeps in the source.

## Why clusters lost their leases beside scenes

With `sched_autogroup_enabled`, Linux shares the cores among sessions first, and only then among a session's threads. Each node of a scene has a session of its own. All the Rust clusters, the compilers and the scenes' proxies shared one.
On one core, six spinners with a session each got 0.45 s apiece, and six in one session got 0.08 s. So under saturation twelve clusters together had the share of one node among 240.
That fits the failures in [dependable-tests.md](dependable-tests.md), but we have not made them fail again to prove it.

Now each stage and each scene has a session. That of the Rust clusters weighs as much as 70. Those of the lints, the phones' builds and the tests in simulated time weigh next to nothing, and nothing waits for them.
Reserving cores would have left the clusters' floods fewer than they had. If they fail beside the scenes all the same, add `?process_tests` to the scenes' line in the plan of `.ci/run`, which should cost about 6 minutes.

| forecast, 32 cores | minutes |
| --- | --- |
| Builds, from nothing | 6 to 7 |
| `./test` | 1 |
| All else, side by side: about 22,000 s of CPU, of which only the scenes' and 1,700 s of the logic's are measured | 12 to 14 |

That is 19 to 22, and misses the aim of 15. The rest is in the scenes' CPU. On two cores the stages take turns, and the scenes alone need over two hours.

## On a slow host

One run took 73 minutes, on a host where the builds took ten. Seventeen tests failed, and two of those were real.

| failed | cause | change |
| --- | --- | --- |
| Nine searches of the logic, at 30 minutes each | They took only spare time, and there was none | They have the normal priority, and run while the Rust clusters mostly wait |
| `killed_applications`, and the scene of truth-102 | Each syncs tens of thousands of times, one after the other. The first takes 44 s on an idle disk. Beside the scenes, a sync has taken 65 ms. With 30 ms added to each sync, the scene ran into its limit of 20 minutes. That this ended them in CI is inferred, since the run's log was cut | The scenes wait for the Rust clusters. Both tests may take about twice as long before the runner calls them hung; their work and checks are the same |
| The fence's tests of expiry | The set-up had to fit into 15 s. With 65 ms added to each sync it takes 55 | The orders' validity grows with the time that the phones took to join. With that delay they pass, in 6 minutes |

In that order, and with everything built, a run took 26 minutes on 32 cores: 9 for the Rust clusters, and then 16 for the scenes.

A later run passed every test, and failed because `cargo deny` died of SIGBUS in its fifth second. Version 0.22.3 maps cargo's index files with `FileLock::unlocked()`, and five other cargos were starting beside it. That one of them rewrote such a file is inferred from the source, and was not reproduced. The check takes 4 s, so it now runs last, when no other cargo does.

## The quick tests

Of 2,096 tests that start no cluster and are no long search, 200 took over a second of CPU, and nearly nine tenths of all of it. They lie in a dozen modules, which the profile `quick` leaves out, along with tests that wait out a deadline.
What remains is 1,847 tests and 333 s of CPU. Three clusters join them: a thief, two dead zones and an upgrade. On eight shared cores `./test` took 80 s, and 380 s of CPU. A list of the slow tests' names would save about 150 s of CPU more, and soon be out of date.

## Old data as samples

31 samples, of 4 MB in all, replace most runs of 0.4.0 and 0.5.0. The Rust samples open after a reboot. These scenes had upgraded within one boot, and a reboot changes eras and who vouches for what.
So a scene's programs get the sample's boot id, witness files, wall clock and uptimes. Seven samples that were written three years back, under another boot id and 58 days more of uptime, played as before.

With 0.5.0 as the present program, twelve frozen scenes fail at their own assertion. The others' bugs were not in 0.5.0, or their samples are too new for it, so they have not been seen to fail since they were frozen.
A phone's store from 0.6.0 on knows that it was copied, and searches for files as a restored one does. Those of 0.5.0 do not, which is why the scenes with files could be frozen.

| keeps its old program | why |
| --- | --- |
| restore-17, on 0.4.0 | The thief runs that release on the seized node |
| phone-150 and one of phone-206, on 0.4.0 | They show that the old program goes on working with the folder |
| phone-151 and two of phone-206, on 0.4.0 | The samples took 20, 2 and 2 MB |
| file-511, on 0.5.0 | The sender stores the film sealed, so even 36 MiB of zeros do not shrink |

So CI still builds three releases, but once for each machine. Those scenes now stop the whole network to upgrade it, as the manual says. The control of phone-201 was a phone that stays on 0.4.0, and is now a network with no power cut.
That stop showed [file-960](bugs/file-960-refused-file-is-called-declined.md). So the scene of file-511 now asks the gateway for the refusal, and a new one asks the sender.
