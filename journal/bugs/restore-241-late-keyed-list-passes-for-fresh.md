# restore-241: a late keyed list in a restore passes for a fresh request

**Found by** an independent reviewer of the fixes of restore-200 to -208. Rank 2.

**How it showed.** A committed revocation by a list with notes was repeated under its `Idempotency-Key` in a restore, by an operator who is newer than the backup. `status` said to "repeat that now", though the name had a new phone.

**Cause.** The id is derived from the list as the authority has read it, so its intent has none. It is what is left of restore-230.

**Open.** No fix was tried. An id from the list's text would differ from those that 0.5.0 has logged.

**Tests.** The scenes marked restore-241, which are expected to fail.
