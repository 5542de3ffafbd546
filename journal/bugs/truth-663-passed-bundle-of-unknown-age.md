# truth-663: an unsent bundle of unknown age is *unknown* if later mail has passed it

**Open.** It is what [truth-661](truth-661-own-positions-hide-the-originals.md) gives back of [truth-9](truth-9-valid-copy-dropped.md). Rank 3.

**How it shows.** A phone that has been offline for longer than a bundle's validity queues it between two reboots. It connects while the authority is out, and sends more to that recipient. It hears `unknown` of the first, and not `in_doubt`.

**Cause.** The custodians' last position does not say whose it is.

**Not built.** Custodians could say whether the edge has branches. The question must then wait until all later positions are stored, or a branch would not show yet.

That alone is not enough. Two custodians may answer, of which each holds only one branch. Each would have to follow the sender's line back from its last position, through bundles and receipts, and a mistake there brings truth-661 back.
The mark of [phone-666](phone-666-backup-sends-a-passed-order.md) does not help: it stops a backup, and says nothing of what an original has sent before.

**Test.** `a_bundle_of_unknown_age_is_called_unsent_after_an_outage_too` is expected to fail.
