# app-870: the app dialled a slow link again and again after a change of network

**Found by** [app-15](app-15-slow-link-taken-for-silent.md)'s scene, in two of three runs of CI.

**How it showed.** At 4.8 kbit/s, an order behind 100 KB had not come after 250 s, and the app had dialled 33 and 48 times. Away from the other scenes it passed 24 times of 24 in about 190 s, both at `f95c54e7` and at `dd03c2c0`.

**Trigger.** Other scenes add interfaces to the namespace that all share. With two or eight such changes, the scene failed 16 times of 16, on both commits, after 28 to 57 dials.

**Wrong guesses.** That Chromium drops its connections at a change: it keeps them. That builds beside the first run were to blame: the second had none. That a stall begins it: 30 runs with stalls of 3 to 10 s all passed.

**Trace.** The scene's proxy logged every packet, and Playwright every WebSocket. That showed two causes.

1. The app itself hung up a working link, at the browser's `online` event. It did the same whenever she came back to its window. A browser closes a WebSocket politely, so the old one went on taking in the relay's backlog for 50 s, and threw it away.
2. The search takes a connect for three small packets, so it races three, adds the authority's nodes after 3 s, and renews each after 5 s. A browser's connect is a TLS handshake and an HTTP request: 2.7 KB up and 2 KB down, or 8 s of that link. So dials came faster than the link could carry them. After the change, the first mail took 92 s, and the run had 44 dials.

The second needs no change of network. 0.6.0's app, unlocked on that link, dialled 27 times and had not got 20 KB after 110 s.

**Fix.**

1. A link that has been busy within the last 8 s stays, and is only asked for a new verdict. If it is dead, the usual silence brings rivals.
2. With `Config::connects_are_dear`, three unanswered connects slow further ones to one in 10 s.

With its set-up, the scene takes 248 s with the second alone, and 183 s with both. With no change of network it takes 181 s. The scene of the unlocked app takes 67 s. Each figure is from one run.
My first form of the first did nothing. It asked the device whether it was collecting, but a device that is caught up knows nothing of a frame until that is whole. The sockets now note when a long message last came.

**Not built.** To open the WebSocket only when the device greets, so that hellos' pacing applies: those are 4 s apart, which is about what one such connect needs of the uplink.

**Cost.** If all three custodians drop packets in silence, the app tries an address every 10 s, where it tried each every 5 s. A busy link that has died at a change is left after its patience, which is 8 s at most, and not at once.

**Tests.** `test_so_it_does_after_the_phones_network_has_changed` and `test_so_it_does_if_the_app_first_connects_on_that_link`.
