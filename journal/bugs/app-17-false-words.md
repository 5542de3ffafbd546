# app-17: false words

**Found by** an independent tester of the web app.

| what it said | why that was false | now |
| --- | --- | --- |
| "The invite was not used" | After a cut join, the link was her own | "This phone has taken an invite already" |
| "This invite does not work" | A good new link had opened the old refusal | It names the earlier invite, and offers the link's |
| "The browser has deleted" | A wipe had been killed before its cookie was written | It names both causes, since nothing left tells them apart |
| "You have no contacts yet" | A listener in an `announce` mission is set up | "You cannot write to anyone at present" |
| A bare `checkpoint_stale` | It meant nothing to her | "Code for your coordinator" |
| Nothing, in the mission of a lost order | The notice did not name the mission | `Skipped::mission`, where the notice has the order's header |

"Stop sending" in a suspension is [app-311](app-311-stopped-message-arrives.md).

A notice without a header, as for mail that every relay has lost, is [app-780](app-780-lost-order-leaves-no-notice-in-its-mission.md).

**Not reproduced.** Mail behind a lapsed grant was shown as held before any change, both seconds and two days after the lapse.

**Tests.** `test_listener_is_told_that_she_has_no_contacts.py`, `test_lost_orders_notice_is_not_in_its_mission.py`, and the tests of invites in `app/tests/joining.js`.

**Review.** Only read.

**Second review.** A listener's words stayed right as her mission went from `announce` to `leads` and back. The other cases were not tried.
