# file-2: a barred cancellation destroyed the file

**Found by** an independent tester who checked clients' records against the promises.

**How it showed.** A suspended phone cancels a queued bundle, and hears *barred*. After the `resume` the text comes, and the file ends as `cancelled`.

**Cause.** `cancel` stopped the files by itself, and only a refusal of a file's own request undid that. A file whose bundle was queued made none. The two requests could also get different answers: the lane has a limit of its own, so *over limit* fenced the file too.

**Fix.** [A file follows its bundle](../files-follow-their-bundle.md). It pauses while the bundle's request is pending, and is fenced only once that may have blocked the bundle or has come too late.

**Cost.** Cancelling a bundle with files takes two inquiries in a row, where they ran side by side.

**Tests.** `test_a_barred_cancellation_leaves_the_files_alone`, `a_barred_cancellation_stops_no_file_later`, `nor_one_whose_bundle_was_still_queued`.
