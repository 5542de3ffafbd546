# file-510: 1,024 files that do not come keep all others from a server

An independent tester of the clients found it.

**How it showed.** 1,030 phones each lost their signal between a report and its photo. Ana's photo was then accepted, stayed `coming` at the connected gateway, and expired. `/readyz` said `ready`. Neither a restart nor revoking those phones helped, since a `held` file keeps its place too. Eleven phones with 100 files each do the same.

**Cause.** `Fetcher::pick` asks for the oldest `FETCHED_FILES_MAX` files, and each keeps its place until it ends, whether or not the relay has anything of it. By the code, 100 such files do the same to one sender's later ones.

**Fix.** Files take turns. Once the relay has sent what it has, the link asks afresh, and those that have waited longest get the places. A turn lasts 10 s, or half a second while some file has never had one, and a `sync` is not done before each has had one. No turn ends while chunks flow, since asking afresh drops them. A call on a budget asks for none twice: it goes on afresh from the first file that has no place.

**Not chosen.** More places, which only moves the limit. Giving up the places of files that the relay lacks, since it would then not send their pieces as they come.

**Cost.** Only with over 1,024 awaited files, or 100 of one sender: a request for up to so many every 10 s, and a file may wait for its turn.

**Test.** `test_an_accepted_photo_comes_while_others_are_awaited`, `files_that_do_not_come_take_turns_with_those_that_have_no_place`.

**Review.** With 120 stalled files of one sender, a file of 2 MiB came at 50 KB/s in 43 s and 2.17 MB, so no turn dropped a chunk. One of 100 KB came on budgets of 3 KB, 30 KB and 1 MB, and the calls then ended as done. Held files showed [file-650](file-650-held-files-flap-at-each-turn.md).
