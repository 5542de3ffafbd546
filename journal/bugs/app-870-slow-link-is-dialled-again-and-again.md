# app-870: the app dials a slow link again and again after a change of network (open)

**Found by** [app-15](app-15-slow-link-taken-for-silent.md)'s scene, in two of three runs of CI.

**How it showed.** At 4.8 kbit/s, an order behind 100 KB had not come after 250 s, and the app had dialled 33 and 48 times. Away from the other scenes it passed 24 times of 24 in about 190 s, both at `f95c54e7` and at `dd03c2c0`.

**Trigger.** Other scenes add interfaces to the namespace that all share. With two or eight such changes, the scene failed 16 times of 16, on both commits, after 28 to 57 dials. Chromium presumably drops its connections at each. Why the app then dials so often was not traced.

**Wrong guesses.** That builds beside the first run were to blame: the second had none. That a stall begins it: 30 runs with stalls of 3 to 10 s all passed.

**Open.** No fix has been tried.

**Tests.** `test_so_it_does_after_the_phones_network_has_changed` is expected to fail. app-15's scene now has a network namespace of its own, with the same link, load and limit.
