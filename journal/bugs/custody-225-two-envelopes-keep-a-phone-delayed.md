# custody-225: two odd envelopes kept a phone from hearing *caught up*

**Found by** an independent tester.

**How it showed.** A faulty sender submits number 2 of one run, and a marked number 5 of another, each without its predecessor. For up to 31 days every `recv` of the recipient ended with `not_whole`, which blames relays that are whole. Nothing named the sender.

**Cause.** The marked gap is a loss, which may be passed only after the lower gap. That one has no word of its sender, and so never closes. Any loss that was not passed delayed the whole device.

**Fix.** Such an edge is *held*: the application hears `Held` with the sender, the count and `bundle_missing`, and then *caught up*. The bundles wait as before. An honest sender gets there only after relays have lost two of its bundles, and ends it by connecting.

| not taken | why |
| --- | --- |
| Pass the later loss | The lower gap may be its ancestor, whose bundles would come out of order |
| Let the mark cover the lower gap too | It may be a sibling branch's, whose predecessor is in an outbox and would be dropped |

**Tests.** `test_two_envelopes_keep_a_phone_from_ever_catching_up`, and `a_loss_behind_a_gap_that_may_yet_close_holds_up_only_its_edge`. That one had demanded `not_whole`. It now demands the event, and that all comes in order once the gap closes.

**Review.** By reading, P7 holds: it leaves held bundles out, and an honest sender's edge gets here only beyond the limits of P1. Known damage still delays the phone. The reason never travels, and the bindings and the gateway pass it on as text. The app showed nothing: [truth-634](truth-634-app-hides-a-held-edge.md). The changed test gives up `not_whole`, which was the bug, and checks more than before.
