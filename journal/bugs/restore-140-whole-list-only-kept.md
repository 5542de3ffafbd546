# restore-140: during a restore, a whole list with no last line break could be dropped

The mechanism below is gone, and its tests are rewritten: see [keeping no request](../held-up-restrictions.md).

**Found by** a reviewer of the fix for restore-63, which caused it.

**How it showed.** Two of three relays had been heard. A revoker's list had no last line break, so it was only kept. Her key then expired, or was revoked, and when the third relay returned the phone collected.

**Cause.** That fix kept every list with an open end until the log was whole. A kept request is judged by what its key is then, since the log may have lost the key's end.

**Fix.** Once the relays that have been heard had every confirmed device between them, a list whose last name begins no other is logged at once. A doubtful one is still kept. Our first version refused that at once, and so revoked none of its other rows, which a test of restore-63 caught.

**Tests.** Two scenes under this id. The first was seen to fail without the fix; the second checks that restore-63 stays fixed there.

**Left.** A request that is only kept is still dropped if its key ends before the restore does. That is [restore-143](restore-143-kept-request-ends-with-its-key.md).
