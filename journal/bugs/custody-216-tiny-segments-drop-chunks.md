# custody-216: a store that runs out of spare files drops an upload's chunks

**Open.** Found by the simulator, whose scene then left such stores out. An independent review asked for them back.

**How it shows.** With segments of 32 KiB, which only tests use, thin links between zones carry up to 393% of the bodies where 210% are allowed, in 7 of 12 seeds with the slow accepts counted. It has not been seen with real segments.

**Cause,** from [the first account](../thin-links.md). The store refuses chunks while it has no spare file, and phones then move on to another relay.

**Tried.** Beside [custody-213](custody-213-backlogs-were-refused.md)'s fix, we admitted a chunk whenever a copy would be. Six of the 12 seeds still failed, with up to 367%, so we took that back.

We then admitted envelopes like that too. Of the 12 seeds, 8 failed in place of 11, with up to 357%. To stop reading a sender's link while the store is busy, or half way to being behind, changed no seed's result, with or without that. We did not find out why. In the one seed that we traced, many refused frames came through a forwarder, whose link is never paused. None of this was kept.

**Test.** `relays_with_tiny_segments_waste_nothing_of_thin_links` is expected to fail.
