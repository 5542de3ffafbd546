# check-5: the documents disagreed with each other in 16 places

**Found by** an independent reader who listed every promise.

**Cause.** Limits and figures stood on several pages, and a change rewrote only one.

**Fix.** Where a page was stale, it was corrected. Where the product fell short of a page, that is a bug with an id of its own.
The last was "a file with a problem changes nothing": the same page says further down that a doubtful return is left out alone, and now the first sentence does too. A large change that is left half done is no problem of its file, and `missions.md` has it.

**What failed.** For deleted mail's space we first changed the promise to match the store. It is put back, and the gap is [custody-580](custody-580-thinly-spread-space.md).

**Test.** None. No program checks prose.
