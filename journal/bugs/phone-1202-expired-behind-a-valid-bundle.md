# phone-1202: expired bundles behind a valid one each send a header

**Open.** See [the options](../latest-value.md#expiring). `bench/urgent/run --scenes mixed` times it.
