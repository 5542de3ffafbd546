# restore-238: some keys with no right stop all deliveries

**Found by** an independent reviewer of the fixes of restore-200 to -208, from the limits that their author had listed. Rank 3.

**How it showed.** In a blackout, a mission's key named an unknown device, or 65 of other missions. Or a key that had expired during the outage named any. Deliveries then waited for an operator.

**Cause.** A mark kept 64 names at most, no role and no roster's missions. An unknown name may be misspelt, and a key was judged as of the last checkpoint.

**Fix.** A mark is judged on more of its request:

| what | now |
| --- | --- |
| The role | A bit in the mark's id says that only an admin could do any of it |
| A roster | The command reads the cells for missions before it asks anything |
| Many names | 8 KiB of them are kept. A longer list is void if none of those is the key's and one is known to be foreign, since the whole would be refused |
| An unknown name | It counts if a word of it is in, holds or is a slip from a word of one of the key's devices or their people. After 50,000 comparisons in one turn, every name counts |
| A key's end | It goes by the first asking's date, unless that is still in the future once the time is known |

Each way in which a mark can be void is a way for a phone to collect. So the answer names those that can apply, with the date that will count, and says so first if the key has ended by it.

**Also weighed.** Dating by the leader's monotonic clock needs no trust in wall clocks, but is lost at each election, and a restore has one.

**Cost.** A mission's key that calls its phone by a name which is nothing like the right one closes nothing. Nor does a key whose end lies between the true time and that of clocks which are ahead, if it has really ended by the time that the relays are back. A sync reads its file's rows once more.

**Tests.** The scenes marked restore-238, `a_missions_key_closes_deliveries_only_by_a_name_that_may_be_its_own`, `a_sync_that_the_key_may_not_run_closes_nothing` and `a_key_is_judged_as_of_its_first_asking`.

**Review.** Read, and its Rust tests run. Each way to a void mark that was found is named in the answer. Misspelt names and clocks that are ahead were not tried on the real programs.

**Fixed in 0.7.0.** [Kept requests](../kept-requests.md) are judged by their own handlers, so the guesses above and their costs are gone.
