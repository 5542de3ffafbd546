# truth-932: a backup can ask custodians from too late a time (open)

See the end of [clocks-and-new-grants.md](../clocks-and-new-grants.md).
