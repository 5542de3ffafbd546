# Leases that most nodes sign

## Retirements

**Two custodians (restore-20).** A retirement waited for one custodian of each partition, so one disk could be all that had the partition's devices under a key in force.

| option | |
| --- | --- |
| `--retire-older` writes a backup, and `restore` refuses an older one | The command would write secrets to a file that nobody asked for. A wiped log, or a stored copy of a folder, knows of no retirement and would lose the devices as before |
| **Wait for two custodians** | Chosen. It is the rule by which a device was confirmed in the first place |

The second had been turned down because a dead zone and one seized relay could then put a retirement off, while the stolen key delivered to revoked phones. That key alone no longer gives a lease.
A partition with two custodians out accepts no mail anyway, and revoking the seized relay ends the wait.

**A root key without its note (restore-16).** `init` now writes `root.key.epoch`, and a retirement without it is refused until `--newest-key` says what it held. A plain rotation goes on, but begins no note:
one that came from the network's memory would pass for complete. We also thought of retiring by the time at which a card was made, which needs no note. Phones of earlier releases would not follow that.
