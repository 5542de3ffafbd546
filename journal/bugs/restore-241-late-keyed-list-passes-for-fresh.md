# restore-241: a late keyed list in a restore passes for a fresh request

**Found by** an independent reviewer of the fixes of restore-200 to -208. Rank 2.

**How it showed.** A committed revocation by a list with notes was repeated under its `Idempotency-Key` in a restore, by an operator who is newer than the backup. `status` said to "repeat that now", though the name had a new phone.

**Cause.** The id is derived from the list as the authority has read it, so its intent has none. It is what is left of restore-230.

**Fix.** The intent of a list that needs the authority's help has an *alias*, from its text and the key. The leader logs with the request that the alias stands for it. The request keeps its id, so that repeats of what 0.5.0 has logged are still known.

**What is left.** A list that 0.5.0 has logged has no alias.

**Cost.** One more card for each such keyed list.

**Tests.** The scene marked restore-241, and `a_late_list_is_known_by_its_alias_and_lifts_its_own_mark`.

**Review.** A second reader only read the change, and found nothing.
