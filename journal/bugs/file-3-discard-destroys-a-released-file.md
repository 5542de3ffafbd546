# file-3: `quarantine discard` destroyed a released file

**Found by** an independent tester of permissions.

**How it showed.** The operator released what the owner had sent, and discarded the rest. The recipient had read the text and not yet fetched the file. The discard passed with no `--released-too`, and the file was gone.

**Cause.** The guard went by the custodians' count of released bundles. They counted one lane of the grant, and the discard deletes both.

**Fix.** The guard takes the same value as every other count, which has files in it: see [file-4](file-4-counts-leave-out-files.md). A relay of 0.5.0 says nothing of files. That is *unknown*, and the discard is refused.
The guard also had a gap of a quarter of a second, found by reading: whether anything was released was settled before the custodians were asked. It is now settled when they have answered.

**Tests.** `test_discard_destroys_a_released_file.py`, and `a_discard_counts_files_and_spares_those_that_may_be_released` in the authority. No test hits that gap.

**Cost.** A file counts as released if any piece is. So one that was half uploaded at the time of the loss also needs `--released-too`, though it can never come whole.
