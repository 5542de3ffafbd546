# An order from a phone on 0.2.0 reached a leaver

**Found by** a review of upgrades.

**How it showed.** `hq`, on 0.2.0, sent an order to `ridge`. `ana` left it, a second mission kept their edge open, and she collected the order after the commit.

**Cause.** That release's envelopes name no mission, so the gate took the order for mail by name.

**Fix.** A leaving holds every such envelope to or from the leaver that was queued by then, or within 15 s after. A return lifts that, and so does `quarantine release --untagged-to`. The leaving and `why` say what waits.

**Still open.** An offline phone on 0.2.0 can queue an order later, from its old list of members. That one passes, and a scene that is expected to fail shows it.

**Tests.** `a_leaving_holds_what_names_no_mission_until_that_is_released`, and the upgrade of a network with missions from 0.2.0.

`a_phone_that_is_updated_offline_queues_orders` had demanded that the leaver gets such an order. It now demands that she gets it only after the release.

**Wrong turns.** Holding all of such a phone's later mail too was dropped on paper. Every move would have stopped its edges for good, with nothing waiting at the time to warn the operator.

**Cost.** Mail by name from such a phone is held with its orders, and so is all that is behind it on the edge. Leavings from before 0.4.0 hold nothing.
