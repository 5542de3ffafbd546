# `grant sync` spared explicit grants

**Found by** independent testers of field use and of permissions.

**How it showed.** An edge that the file left out stayed open for 300 days if its mission was over, if a rule permitted it on the day of the sync, or if it was held then. An earlier `valid_until` was called *unchanged*.

**Cause.** The sync asked whether an edge was open and whether any rule spoke for it. It never asked about the explicit term, which nothing could lower.

**Fix.** The file now decides every explicit term (`state/directory/cuts.rs`). An unlisted edge that is held or ruled loses that term alone, by a limit that only the authority reads. An earlier end is a limit for relays too.
A row whose end has passed counts as not listed. Before, it had the whole file refused, so that no sync could close the edge.

**Tests.** The tests in `permissions::ends::` that begin with `a_sync_`, and the model.

**Wrong turns.** Marking a held edge as withdrawn looked simpler. But the daily `grant sync` follows the daily roster, and would have made every leaver's last reports unreleasable.

**Cost.** A sync now shortens a grant that someone has made longer by hand. Its answer counts those as `shortened`.

**Review.** A reviewer found a relative: `grant add --regrant` for five seconds brought back all 300 days that a sync had withdrawn. A regrant now lasts as long as it says (`a_regrant_brings_back_none_of_the_withdrawn_term`).
