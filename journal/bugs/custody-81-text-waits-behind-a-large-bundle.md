# custody-81: a text waits behind another's large bundle on slow links between zones

Fixed by [pacing bulk](../thin-links.md). The rest is as it was found.

**Found by** an independent tester of the core, as part of [custody-65](custody-65-large-bundle-broke-slow-links.md), whose fix left it.

**How it shows.** With 2 MB/s between relays, one sender uploads 15 MiB. Another phone's text through the same relay took 9.3 s to be accepted, when that phone could reach no other relay.
A phone that could reach the others waited 0.9 s, once. So it did at 400 KB/s, where the large bundle was uploaded once, in 42 s, and `status` showed no problem. Each was measured once.

**Cause,** by reading. Copies to a peer share one queue, so the text's copy goes behind all the chunks.

**Open.** No fix was tried. Short copies could pass other edges' chunks.

**Test.** `test_a_text_does_not_wait_for_anothers_large_bundle_on_slow_links_between_zones`, expected to fail.
