# `device replace` and moves exit with 3 only while grants wait for room

With two of three relays' disks full, `device replace` exited with 0. It exited with 3, as did `mission move`, once an import of 180,000 grants was also waiting in their memory.

The old phone was told that it is revoked all the same. When there was room again, the repeat gave the same revocation's number and an invite, with which the new phone joined. The move's repeat found nothing left to do.
So the answer is true: [the new papers are on no disk yet](custody-26-unsaved-grants-hide-a-commit.md).
