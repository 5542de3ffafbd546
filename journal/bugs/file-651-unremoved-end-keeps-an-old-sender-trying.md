# file-651: a sender on 0.5.0 kept trying until its refused file was removed

The reviewer of [file-512](file-512-standby-never-tells-a-files-end.md) and [file-571](file-571-whole-files-wait-unrefused.md) found it. Rank 3.

**How it showed.** A desk with failover removed only the files that it had saved. A film of 36 MiB from a phone on 0.5.0 ended there as `over_limit`. The phone was not told, and its next file, of 5 MiB, had not come after 40 s. With a sender on 0.6.0 the next file came.

**Cause.** Only a receipt stops that sender and frees its pieces. A device with failover signs for no end before the file is removed. A gateway removes it with the confirmation of its event.

**Fix.** Such a device declines all but the last piece at once. Any receipt that declines stops that sender, and this one frees the pieces. The slip stays until the last piece is signed for, which still waits for the removal. A standby finds the slip with its mark, and says `over_limit`, also if the last piece has arrived meanwhile.

**Wrong guess.** That a standby would call the file `restored` after such a receipt. It looks at the mark first.

**Not chosen.** Signing for all of it frees the slip, which is file-512 again.

**Tests.** `test_a_sender_on_the_last_release_is_told_though_the_file_is_not_removed`, which now also asks the standby, and `a_file_over_the_limit_is_declined_at_once_but_its_slip_stays_until_it_is_removed`.

**Review.** On real programs, a sender on 0.5.0 had a film of 20 MiB accepted behind a refused one of 36 MiB, at a gateway without a consumer and at a library with failover. After a crash of all relays the standby had the first as `over_limit`, and got the second.
