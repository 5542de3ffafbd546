# With 65,536 partitions, adding a relay deposed every leader

**Found by** an independent tester of custody.

**How it showed.** After `relay add`, no leader lasted ten seconds, so no revocation committed. The tester also saw a leader deposed twice when it ended 670,000 edges.

**Cause.** The planner looked through all partitions for each of 7,000 moves, in one turn of the leader, and the next leader began again. The second sighting came with three log entries of 38 MB, which
[are now logged in parts](custody-1-oversized-testimony.md).

**Fix.** A move is the best of a sample of 1,024 partitions, and a plan ends after about a million looks. Ending surplus links has a like bound. Up to the default of 1,024 partitions, each move is chosen as before.

**Test.** `among_the_most_partitions_one_plan_does_little_and_later_ones_finish` in the planner.

**Cost.** At 65,536 partitions a new relay gets its share in some twenty placements, and not in one.

**Not shown.** We tried to replay the second sighting with a mission of 1,000. On a busy machine and without a release build, the `mission set --talk all` that makes the million edges had not returned after ten minutes. That build had [a mistake](custody-25-replaced-before-the-upgrade.md) that made relays fetch the directory again and again.
