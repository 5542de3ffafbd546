# restore-218: an election beside slow disks stops deliveries

See [elections](../elections.md).
