# app-15: the app took a slow link for a silent one

**Found by** an independent tester of what the code assumes of other software.

**How it showed.** At 4.8 kbit/s the app dialled again and again, and an order behind 100 KB had not come after 250 s.

**Cause.** A browser shows a WebSocket's message only once it is whole. One of 16 KB took longer than the 8 s of silence that a device bears.

**Fix.** A node gives a caller that names an `Origin` messages of at most 2 KiB, each in a TLS record of its own. The whole scene then took 182 s, of which the link needs 167 s.

**Not built.** More patience in the app would slow every failover.

**Cost.** By the formats, 26 bytes for each 2 KiB that goes to a browser. Relays on 0.5.0 behave as before.

**Tests.** `test_app_takes_a_slow_link_for_a_silent_one.py`, and `a_browser_gets_some_of_a_long_record_with_every_few_kilobytes`.

**Review.** The scene and its control pass, in 185 s and 183 s. Chromium fetched four files of 9.9 MB, and the one that was saved was right. The 7 default fence tests passed once on a build that cut every wss message to 2 KiB.
