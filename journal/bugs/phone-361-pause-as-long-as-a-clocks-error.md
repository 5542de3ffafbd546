# phone-361: a pause as long as a clock's error revived mail from before a revocation

See [clocks-and-new-grants.md](../clocks-and-new-grants.md).
