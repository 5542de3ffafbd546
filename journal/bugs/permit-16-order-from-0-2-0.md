# An order from a phone on 0.2.0 reached a leaver

The scene with an earlier release is now `upgrade::missions::an_order_of_0_2_0_reaches_no_leaver_on_any_grant_until_it_is_released`, on [a sample](../floor.md).

**Found by** a review of upgrades.

**How it showed.** `hq`, on 0.2.0, sent an order to `ridge`. `ana` left it, a second mission kept their edge open, and she collected the order after the commit.

**Cause.** That release's envelopes name no mission, so the gate took the order for mail by name. It also picks an order's recipients when it queues it, from the members that it last knew.

**Fix.** A leaving holds every such envelope from the leaver that was queued by then, or within 15 s after. It holds those to her whenever they were queued, unless their grant is newer than the leaving. A suspended membership holds them all.
A return lifts that, and `quarantine release --untagged-to` frees what waits. If a waiting bundle was queued over 15 s after the leaving, its sender has been online since, and the release also frees what it queues from then on (`gate/src/untagged.rs`).

**Tests.** Three in `permissions::causes::` with `names_no_mission`, two regression scenes, and the upgrade of a network with missions from 0.2.0.

Two tests had demanded the bug. `a_phone_that_is_updated_offline_queues_orders` wanted the leaver to get such an order, and `a_leaving_holds_what_names_no_mission_until_that_is_released` wanted her to get a later one. Both now demand that it is held.

**Wrong turns.** The first fix held only what was queued within 15 s, so an offline phone's later order passed. Holding all later mail for good was dropped on paper: every message would have needed a release.

**Cost.** After a move, mail by name from such a phone to the mover waits for one release on each older edge, with all that is behind it. Only `why` tells of it. Leavings from before 0.4.0 hold nothing.
That a phone has been online is taken to mean that it has heard. One that could hand over a bundle but never fetch its own grants would still pass after the release.
