# Links and ended grants are kept, and neither runs away

**A relay's links.** It keeps a link to each relay that it has forwarded to, which is at most two sockets for each other relay. Twelve relays had 9 or 15 sockets each, and the same after each of five crashes and rounds of mail between all phones.
Among 1,002 relays that bound is about 2,000. A relay raises its limit on open files to the hard one.

**The authority's ended grants.** We granted and revoked 2,000 edges four times. A backup grew by 76 bytes for each ended edge. At 17,000 a day that is about 470 MB a year, and more in memory, which we did not measure.
They are kept on purpose, since a revocation is final and a restore must not revive its edge. [The manual](../../docs/limits.md#the-authority) says so. What a full disk did to the authority is [custody-50](custody-50-full-disks-stopped-the-authority.md).
