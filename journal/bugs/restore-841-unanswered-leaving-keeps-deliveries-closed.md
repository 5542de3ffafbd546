# restore-841: the late repeat of an unanswered leaving keeps deliveries closed after a restore

**Found by** an independent reviewer of the fix of [http-694](http-694-unanswered-change-is-not-noted.md). Rank 3.

**How it shows.** A keyed leaving takes effect with no answer, and is later undone. Its caller repeats it while a restored log waits for relays. Once they are back it gets 409, which says to run `authority resume-deliveries`. Nothing is delivered meanwhile.

**Cause.** The repeat has set a mark. As in [restore-693](restore-693-late-keyed-leaving-stops-deliveries.md), only a note that the first try had finished lifts it, and there is none.

**Why it stays.** The first try may have been half done, so to lift the mark could let the other leavers collect. No fix was tried.

**Test.** The scene marked restore-841, which is heavy and expected to fail.

**Fixed in 0.7.0.** [Kept requests](../kept-requests.md) hold only the mail of those whom the leaving names.
