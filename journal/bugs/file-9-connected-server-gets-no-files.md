# file-9: a server that stayed connected through the upgrade got no files

**Found by** an independent tester of restores and upgrades.

**How it showed.** By the manual's order the server connected under 0.4.0's authority, and its link lasted. Every file for it ended as `unsupported`.

**Cause.** A relay told the authority which formats a device reads only when the device greeted it. The old authority dropped that.

**Fix.** The session keeps the device's word, and the relay repeats it until the card shows it, at the old ration of once in 10 s.

**Not chosen.** Repeating it when the feed opens would pass the scene. But the word is also lost when the ration is spent, as in a storm of connections, and no feed opens then.

**Tests.** `test_server_connected_through_the_upgrade_gets_no_files.py`, and the relay's `a_word_on_formats_is_repeated_until_the_card_shows_it`.

**Cost.** Up to 100 short frames a second from each relay, while cards are behind.
