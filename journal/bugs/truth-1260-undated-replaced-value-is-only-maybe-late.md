# truth-1260: a replaced value that cannot be dated is only `maybe_late`

**Open.** Found by reading, and not reproduced.

A backup can send a value that its original has replaced, and the promises say that it is then marked `late`. If its sender could not date it, the recipient dates it by its arrival (`dated_by_arrival` in `inbox/`). That rests on the original having sent all that the backup held, which is no longer so. The value is then marked `maybe_late`.

A header does not say that its bundle is a value, as it does of an order for a late joiner. A fix needs such a mark. The checker accepts `maybe_late` here until then.
