# file-650: held files that take turns were called `coming` at each turn

The reviewer of [file-510](file-510-stalled-files-keep-all-others-out.md) found it. Rank 2.

**How it showed.** A phone was suspended with 102 files half sent to a connected desk. In 12 s the desk gave 200 events, and some of the files were then `coming`.

**Cause.** `Fetcher::pick` called every file `coming` that it looked at, since a relay says nothing of one that it does not hold. Turns make it look at all of them every 10 s, also at those that get no place.

**Fix.** A link remembers which files its relay has called held. One that is asked for again stays so until a piece of it comes, or the answer ends with no word of it.

**Cost.** After a release, a file that takes turns can show as `held` until its next turn is answered.

**Tests.** `test_held_files_stay_held_until_their_release`, `held_files_that_take_turns_stay_held_until_the_relay_no_longer_says_so`. Both failed before the fix.

**Review.** On real programs, 106 held files were all `held` 12 s after a crash of all relays, and all came after the release. The desk gave 216 events in between, about two a file, probably since the new link began by calling them `coming`.
