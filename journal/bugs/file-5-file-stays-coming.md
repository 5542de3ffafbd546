# file-5: a file that would not come stayed *coming*

**Found by** independent testers of phones and of clients' records.

**How it showed.** Each `recv --save` waited out its timeout, for up to 30 days. The file had been discarded, was still in quarantine behind a released text, or was half sent by a phone that was then replaced or restored.

**Cause.** The relay asked the gate about a made-up piece that had arrived at time 0, which every release frees, and had no word for a refusal. A restored sender knew nothing of the file, and nobody else could know that it would never be finished.

**Fix.** A refusal ends the file as *withheld*. The stream notes when a piece that the gate stops had really arrived, and the news goes by that. A missing piece counts as yet to arrive, so behind a revocation it is *held*. Such a piece had also blocked its whole lane, with the files that *were* released. Now it stops only its own file.
A restored sender is told of the file from its recipient's [slip](../files-follow-their-bundle.md#a-sender-that-has-forgotten), and fences it as *damaged*.

**Found on the way.** In seed 48 a second restore brought the pieces back behind that fence. One went out as a notice, which has no cause, so the recipient said `cancelled`. Only the news now tells of a fenced file.

**Not built.** Ending a revoked sender's half-sent file. One relay's missing piece proves no loss, and a recipient has no way to ask two. It is *held* until it expires, and nothing waits for it.

**Left.** [file-22](file-22-restored-sender-that-stays-silent.md).

**Tests.** `test_a_discarded_file_ends`, `test_a_file_behind_a_release_is_held`, `test_a_file_that_can_never_come_ends`, `test_a_file_that_nobody_has_ends`, and the relay's `files.rs`.
