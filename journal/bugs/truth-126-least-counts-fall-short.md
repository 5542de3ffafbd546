# truth-126: with both ends restored, least counts fall shorter than the checker allows (open)

**Found by** the simulator: seed 63036080 on `35c4ea76`, the only failure in 60,000.

**How it shows.** A sender and its recipient are each restored several times within seconds. The checker finds an expired bundle with no notice to stand for it.

**What we traced.** The recipient did get a notice, with a count of 1, just before the next bundle, and one with "at least 0" before that. The checker lets a least count fall short by the numbers that a restored sender has used again, and earlier gaps had used that allowance up. So no notice was false, but one of them, or the allowance, is one short. We did not find out which, and have not widened the check.

**Test.** None: the seed plays another run on later code.
