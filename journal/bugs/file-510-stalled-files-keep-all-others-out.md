# file-510: 1,024 files that do not come keep all others from a server

Open. An independent tester of the clients found it.

**How it showed.** 1,030 phones each lost their signal between a report and its photo. Ana's photo was then accepted, stayed `coming` at the connected gateway, and expired. `/readyz` said `ready`. Neither a restart nor revoking those phones helped, since a `held` file keeps its place too. Eleven phones with 100 files each do the same.

**Cause.** `Fetcher::pick` asks for the oldest `FETCHED_FILES_MAX` files, and each keeps its place until it ends, whether or not the relay has anything of it. By the code, 100 such files do the same to one sender's later ones.

**Test.** `test_an_accepted_photo_comes_while_others_are_awaited`.
