# restore-232: a stolen key repeats a held-up suspension, and undoes it

**Found by** an independent reviewer of the fixes of restore-200 to -208. Rank 2.

**How it showed.** `operator revoke kim` and `suspend --device ben` were held up. Kim's key suspended ben and resumed him. `status` then listed only the key's revocation. When the admin repeated that, the phone collected.

**Cause.** The fix of restore-202 kept such a key from giving a mark up, but any key's repeat still lifted one.

**Fix.** The repeat of a key whose revocation is held up lifts only that key's own marks.

**Cost.** An honest admin whom a thief has asked to revoke cannot settle a colleague's request. That admin needed the root key already.

**Tests.** The scene marked restore-232.
