# file-700: the last of several large files waited for a consumer that the scene lacked

**Found by** [file-13](file-13-large-file-never-reaches-a-gateway.md)'s scene of three rival files, in a run of CI. The product was right, and the scene wrong.

**How it showed.** Three phones each sent 24 MiB to one gateway, on disks of 160 MiB. Within a second one file was refused and one was accepted. The third stayed at 22 MiB for 90 s, neither accepted nor refused.

**Cause.** The scene's gateway had no consumer. A file that has come whole keeps its room at the relays until it is confirmed, and beside 24 MiB of it another sender's share is 22 MiB. That sender must wait, as [file-415](file-415-file-that-fits-is-refused.md) asks. The scene passed only where the race ended two files.

**Trace.** In 12 runs on unchanged programs, files were left waiting twice, each time beside a whole file that nobody had confirmed. Once that was confirmed, the first run's two both came. In the other, the larger of the two ended as `over_limit` when its sender next connected. Until then the smaller waited, since only a sender can give a file up.

**Wrong guess.** That a custodian kept pieces of the refused file.

**Fix.** The scene's gateway has a consumer. Its sizes and limits are the same, and it still fails if any file waits or none comes. The relay's rule is unchanged: to refuse such a file would be file-415 again.

**Tests.** `test_files_that_leave_each_other_no_room_do_not_all_wait`, and `a_file_that_lacks_only_a_whole_ones_room_waits_for_that_ones_receipt`, which shows the wait and its end.

**Review.** A second reader agrees. `docs/limits.md` refuses only files that leave each other no room to finish, and `docs/http.md` frees a file at its confirmation, so the old scene asked for more than is promised. The new one has the same sizes, disks and timeout, and the same two checks. On real programs, with one whole film unconfirmed, one or two others waited for 15 s and all came once it was confirmed, in three runs. With a consumer none waited in three runs: twice all came, and once two ended as `over_limit`. The scene does not check that the gateway gets the accepted film, nor did the old one.
