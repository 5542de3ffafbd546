# truth-932: a backup can ask custodians from too late a time (open for snapshots with memory)

See the review in [clocks-and-new-grants.md](../clocks-and-new-grants.md).
