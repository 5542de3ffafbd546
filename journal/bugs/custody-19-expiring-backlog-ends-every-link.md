# custody-19: an expiring backlog ended every link of a distant phone

**Found by** an independent tester of the core, with a delay line between the relays and a phone. It takes no fault.

**How it showed.** Thirty phones each sent `hq` a position a second, valid for 10 s. `hq` was away for longer than that, and then collected over a round trip of 150 ms.
In 20 s it dialled about 100 times, and got none of some 900 reports, nor an order that was valid for an hour. `status` said that all was well.

**Cause.** The gate releases a bundle until 1.4 s before its expiry. The fence resets a link whose socket still holds unacknowledged bytes 1.4 s before their expiry.
Nothing lay between the two for a round trip. Each edge sends its oldest valid bundle first, and in such a backlog that one always has next to no time left.
So each link was reset within a tick of its first parcels, with every other edge's bytes in it, and the next link began at the new oldest.
No test had a real round trip together with an expiring backlog. A proxy acknowledges at once, so it hides this.

**Fix** (`relay/src/deliver/cutoffs.rs`). The fence is unchanged. A relay remembers for five minutes whose link an expiry has ended.

- After one such end, that device's bundles become notices 4 s before their expiry, which is the most that the promise allows. All that is written then has over 2 s to cross.
- After a second, the link may need more than that. The relay then times it. A bundle with less left than twice that time waits until the lasting backlog has left the host, so such bundles
  can harm only each other. Until 16 KiB have crossed, the link is taken to need a minute.

**The first fix lost mail.** After a second end it held back all that had under a minute left, whatever the new link was like. An independent tester of the fix showed that a dead link counts as
an end too. After two tunnels, a phone on 1 Mbit/s lost a 30 s order behind a 6 MB download, three times of three, which 0.3.0 had delivered. The past now only says when to start measuring.

**Designs that were dropped,** on paper:

| design | why not |
| --- | --- |
| End every bundle 4 s early | A bundle that is valid for 4 s could never be delivered, on any link. Slow links would still starve |
| Hold back a bundle that may not get through, until it expires | The next on its edge is then just as near its end. The edge would follow the expiries for ever, and deliver nothing |
| Always send lasting mail first | Short-lived orders would expire behind a long drain on a good link |
| Send short-lived bundles only into an empty socket | One bundle a round trip is less than such senders make |
| Only estimate each link's delay | A new link has no estimate, and every link here is new |

**Tests.** Three in `relay/tests/logic/cutoffs.rs` fail if the relay forgets the cut-offs, and the fourth if it ignores what it measures. `test_two_dropouts_do_not_starve_an_urgent_order` is the second tester's scene. `test_an_expiring_backlog_does_not_end_every_link_of_a_distant_phone` is the tester's scene.
With the first fix, the tester's script was caught up, with the order, after 2.7 s (150 ms), 16 s (600 ms) and 20 s (1.2 s, one sender), one run each on a busy machine.

**A wrong guess.** The first logic test failed with the fix too. Its 600 reports were over the small test disk's quota, so the order had never been stored.

**Cost.** Each relay learns for itself, so such a phone still loses up to two links at each custodian: those runs had 10 to 12 connections. For five minutes its bundles end about 2 s sooner.

**At a round trip of 2.5 s,** one run of two was never caught up with the first fix. With the present one, four runs of four were, after about 55 s. The scene now plays that distance too.
