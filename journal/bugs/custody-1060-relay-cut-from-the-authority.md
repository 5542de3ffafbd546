# custody-1060: a relay that is cut from the authority goes stale, though its peers reach both

See [the detour](../detour.md).
