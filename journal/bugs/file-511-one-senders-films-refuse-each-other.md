# file-511: one sender's files for a gateway end each other as `over_limit`

An independent tester of the clients found it.

**How it showed.** Ana queued six films of 15 to 23 MiB for a connected gateway, on an edge whose share was 28 MiB. Three ended as `over_limit`. Queued one after another, such films all come.

**Cause.** After `quota_exceeded` the uploader passes to the edge's next file, and each file retries after its own pause. Freed room thus goes to a later file, two are half stored, and the relay's `must_give_way` ends the larger.

**Fix.** Once a piece is refused for its edge's share, that edge's files of several pieces go one by one for the rest of the link. A file of one piece is never half stored, and passes. So does one behind a file whose own mission is barred.

**Not chosen.** One by one on every edge. A file's recipients finish it at different times, so the next one's pieces would go several times.

**Left.** Pieces that are on their way at a link's first refusal can still get room that is freed just then. The relay's rule ends a file only if that leaves neither any.

**Test.** `test_films_that_fit_one_by_one_all_come`.

**Review.** The change was read and its scene run. Nothing else was tried.
