# truth-78: on a slow link, waiting for a mark made the phone drop a healthy relay

**Found by** a reviewer of the fix for truth-53, which had caused it.

**How it showed.** A phone downloaded 80 KB at 2 KB/s while its application wrote to a name with no grant. It changed relay five times and took 93 s in place of 44 s. Once it was not done in 105 s.

**Cause.** The answer about the mark waited behind the download, and rounds without an answer were counted by the clock.

**Fix.** A round counts only once a pong has shown that the question arrived, and that the way back is as far.

**What failed.** A first version asked again only after that pong, and a test of the device rightly demands the repeat.

**Test.** The heavy scene `test_a_bundle_without_a_grant_does_not_disturb_a_slow_transfer`, which failed before.

**Cost.** A phone leaves a relay that cannot reach a second zone one round later.
