# app-780: a lost order left no notice in its mission

**Found by** an independent tester of the web app, as a part of [app-17](app-17-false-words.md), whose fix needed the order's header.

**How it showed.** Every relay had lost an order. Its notice stood in its sender's conversation, and the mission's read "No messages yet". An order that had expired before a direct message did the same.

**Cause.** Only a bundle's header names its mission, and none comes for a lost bundle, or for any but the last of several expired ones. The edge cannot tell either: one carries a sender's messages and its orders for every mission.

**Fix.** The app's device keeps, for each incoming grant, the missions whose orders may come on it. A notice for bundles without a header stands in its sender's conversation, and in each of those missions with "It is not known whether that concerns this mission".
That covers lost and expired bundles, those collected before a restore, and damaged ones whose sender is known. Where the last of several is an order, it gets a notice of its own, which used to count them all.

| not taken | why |
| --- | --- |
| The missions that she can write to that sender in | A listener in an `announce` mission has none |
| The missions in which that sender has written before | The first order can be the lost one |

**Tests.** `test_order_without_a_header_leaves_no_notice_in_its_mission.py`. No test has a restore, damage or a filled mission.

**Cost.** One short record for each sender, only in the app. A direct message that is lost leaves an unread notice in the missions too.

**Review.** In a browser, a filled mission's lost order left its notice there, also after a kill.
