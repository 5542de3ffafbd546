# check-3: tests that failed once each, and nobody found why

**Open.** Found by an independent review of the journal, and by a run of CI in a clean clone.

**What we tried.** Three of the eight are known by name: `a_minute_without_the_authority_delays_releases_and_nothing_else`, `a_zone_that_returns_one_relay_at_a_time_keeps_its_partitions` and `takeovers_by_the_manual_raise_no_alarm_and_a_copy_that_returns_does`. Each passed five more runs on 32 cores at a load of about 50. The other five failed in one overloaded run, and their names were not kept. So we ran all 874 tests on real processes beside builds, at loads of 70 to 140, and all passed. Those builds had a low priority, which a stalled host does not have.

**What changed.** The test of takeovers now prints the problem that it sees. It forbids every problem of `status`, so a host that stalls for a few seconds would fail it with a silent relay. That is a guess.

**Test.** None, since nothing has made one of them fail again.

**One more.** At a load of over 100, `test_status_counts_on_no_hung_disk_for_delivery` failed twice in its set-up, since no read hung. We guessed at the page cache, but it passes with the files read beforehand. The set-up assumed that north had all the mail, which acceptance in two zones does not mean, and that one call of 5 s reached it. It now waits for both. Which of them failed is not known.

**Six on an overloaded host.** In one run of CI at loads of 100 to 260, these failed: `a_storm_on_slow_disks_costs_time_and_no_progress`, `a_minute_without_the_authority…`, `stalled_readers_and_a_flood…`, `a_namesakes_quarantine_opens_from_the_list`, and the set-ups of `test_no_order_under_a_recipients_lost_joining…` and `test_status_counts_on_no_hung_disk_for_delivery`. The first four showed lost leases or relays that answered late. None was traced further, or changed.

**Two scenes of the app,** in a run of CI beside builds at a load of about 100. On a slow link, an order had not come after 250 s and 33 dials. On a full disk, the locked app found its store gone, as if the browser had evicted it. Each then passed three times on the same programs. The first is [app-870](app-870-slow-link-is-dialled-again-and-again.md). The second was not traced.

**The hung disk's set-up, again.** At a load of about 80 she got the order though north's reads hung, so it seems to have been in memory. Why is not known. The scene now sets a new network up in that case, three at most. It still needs a hung disk, and its assertion is unchanged.
