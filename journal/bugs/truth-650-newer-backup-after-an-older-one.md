# truth-650: a newer backup's undated bundle comes unmarked behind an older backup's mail

The simulator found it, with seed 5750007786 at `ee5c7626`, and a reviewer traced it. Rank 2. [words-for-doubt.md](../words-for-doubt.md) has the fix, and what follows is from before it.

**How it showed.** A server queued a bundle at 7 s, without the time, and was lost before it could send it. A backup from 6.5 s took over, and sent orders at 25 s. Then one from 8.7 s took over, after a reboot, and sent the first bundle. It came behind those orders, and was not marked `late`.

**Cause.** An undated bundle counts from its first arrival at a custodian. `dated_by_arrival` reasons that the lost phone would have sent it ahead of all later mail. An older backup that runs in between has never had it. The recipient's own restore plays no part. A dated bundle is marked.

**Weighed, not built.** The last copy cannot tell this course from one in which it was restored first, queued the bundle without the time, and rebooted. Marking both would call a restored phone's new mail `late`, and tell its recipient not to take that for the last word. The promise on a restored sender lets the arrival count, but its list of what comes behind later bundles lacks this case. The checker is unchanged, so such a seed still fails.

**Proof that no mark is right.** Two copies start from one store, and one of them sends at 3 minutes. The other reboots, queues a bundle while its wall clock says 4 minutes, reboots, and connects at 5. It has truly queued the bundle at 1 minute in one course, and at 4 in the other.
Every store, clock reading and frame is the same in both, so the recipient does the same. The bundle is late in the first, and the last word in the second, where a mark would be [truth-204](truth-204-newest-bundle-marked-late.md) again.
Only the wall clock could guess which it is. No header has room for it, and a wrong one would err as now. The recipient does get such a bundle with `sent_after`, and no `sent_at`.

**Tests.** `an_undated_bundle_from_before_another_copys_mail_and_one_from_after_it_look_the_same` plays both. `an_undated_bundle_from_a_newer_backup_is_late_behind_those_of_an_older_one` is expected to fail.

**Review.** By reading, the proof holds: no answer is right in both courses, and its test compares the whole headers. It does not show which error is the lesser. To mark both would err on the side that the promises allow, at truth-204's price.
