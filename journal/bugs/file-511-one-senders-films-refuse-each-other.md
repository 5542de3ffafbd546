# file-511: one sender's files for a gateway end each other as `over_limit`

Open. An independent tester of the clients found it.

**How it showed.** Ana queued six films of 15 to 23 MiB for a connected gateway, on an edge whose share was 28 MiB. Three ended as `over_limit`. Queued one after another, such films all come.

**Cause.** After `quota_exceeded` the uploader passes to the edge's next file, and each file retries after its own pause. Freed room thus goes to a later file, two are half stored, and the relay's `must_give_way` ends the larger.

**Test.** `test_films_that_fit_one_by_one_all_come`.
