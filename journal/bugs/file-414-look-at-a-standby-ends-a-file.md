# file-414: a look at a standby ended the primary's half-sent file

**Found by** an independent reviewer of file-22's fix.

**How it showed.** While the primary was stopped, `contacts` ran on the standby. The primary came back, and its file was `damaged`.

**Cause.** Any link of a copied store searched for orphans, and fenced them.

**Fix.** Only a link that collects or has sent a bundle searches. A copy that does either has taken over.

**Test.** `test_a_look_at_the_standby_leaves_the_primarys_file_alone`.

**Review.** On real programs, `contacts`, `outbox`, `outbox --sync`, `files` and `settings` ran on the standby. The primary's half-sent file then came whole.
