# permit-671: `--issued-by` misses the last names of a long request that the key gave up

**Found by** the fix of [permit-332](permit-332-issued-by-misses-a-giving-up.md), as what it left.

**How it shows.** Of 1,000 phones whose held-up revocation a stolen key gave up, about 600 are suspended. The answer says under *NOT undone* that the rest are lost, and to repeat the request.

**Cause.** The names are only in a mark, which has 12 KB of them.

**What failed.** We let a mark have all its names. The thousand were then suspended. But a key that is newer than the backup may send only one frame of 64 KiB, since anyone can pose as such a key. Its revocation of 5,000 phones then set no mark at all, and deliveries began. That is a worse leak, and needs no stolen key. Any bound between the two only moves the number.

**Also weighed, and not built.**

- To suspend every phone when names are lost. A thief could then make the undoing stop the whole fleet, by giving up one long request of his own.
- A Bloom filter of the further names. It does the same once a thief fills it, and suspends good phones by name when a list has thousands.
- To let only the root key give such a request up. A stolen revoker's key could then stop all mail until that key is fetched.

**Test.** `issued_by_suspends_all_of_a_thousand_that_a_given_up_request_named`, which is expected to fail.

**Fixed in 0.7.0.** [Kept requests](../kept-requests.md) are whole, and to give one up is a resumption of all that it held, which `--issued-by` takes back. The test above passes.
