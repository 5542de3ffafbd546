# file-571: files that relays could never hold for a gateway still waited

It was left of [file-13](file-13-large-file-never-reaches-a-gateway.md), whose author named it.

| case | cause | fix |
| --- | --- | --- |
| A plain `recv` had read the bundle | Its slip said that the file is signed for in parts, and a relay never replaced a slip | A process that takes the file whole leaves the slip again. That one lasts a millisecond longer, so it wins at every custodian and in merges. No receipt waits for it |
| Files for several gateways left each other no room | A relay weighed only one recipient's files, and each lane as a sender of its own | It also weighs all recipients' together, by sender, and a shared piece once |
| The sender is on 0.5.0 | It takes no refusal as final, and stops only on a receipt | The custodian that refuses marks the slip, and tells the others. The recipient hears `over_limit` and declines the file, so that sender says `declined` |

**Not chosen for 0.5.0.** A fence by the relay. That sender's later pieces would be answered as stored, and it could call the file *accepted*. The mark counts only where the last piece is missing, since the refusal may have been that of a stale frame.

The recipient's own files are still weighed alone first. Otherwise another gateway's file that stands still would keep them waiting.

Pieces that a plain `recv` has signed for no longer count against the file.

**Cost.** A received file's record has two more numbers. A refused frame looks at up to 1,024 slips, as before.

**Tests.** `test_the_gateway_declines_it_for_a_sender_on_the_last_release`, `a_gateway_says_once_that_it_takes_a_file_whole_of_which_another_process_has_read`, `a_file_is_refused_for_good_once_a_later_slip_says_that_it_is_taken_whole`, `of_two_gateways_files_that_leave_each_other_no_room_one_is_refused_for_good`.

**Review.** The stale frame was only read. A custodian that has the last piece ignores the mark. One that lags passes it on, so an accepted file could still be declined, which both ends would be told. See also [file-651](file-651-unremoved-end-keeps-an-old-sender-trying.md).

What was left is in [the ends of files](../ends-of-files.md).
