# truth-69: an accepted order never reached a member who had returned

**Found by** an independent tester of the clients, in a random history with no fault of a node.

**How it showed.** hq queued an order offline, and ben left the mission. hq connected, and its link ended before the custodians had answered about ben's copy.
ben returned. hq then uploaded the copy and heard *accepted*, but ben got a `not_member` notice in its place.

**Cause.** Before it says `not_member`, a sender has the custodians block the bundle, since a backup's original may have sent it. That it had asked was only in memory, and nothing looked at it once the member was back.

**Fix.** The sender stores that before it asks. Such a copy ends as `not_member` or `unknown` whether or not the member returns, just as if the first answer had come.

**Test.** The scene `test_an_order_that_its_sender_has_blocked_is_not_called_accepted`, with a link that drops, a frozen relay, and an edge that an explicit grant keeps open.

**Dropped on paper.** Lifting the block: blocks spread with every merge and never shrink, which is what makes *cancelled* true.

**Cost.** One small record for each such copy.
