# Two backups in turn do not by themselves misorder a sender's branches

[Faults](../faults.md) listed one case of row 64 as open, by reading: a sender is restored from two backups in turn, and its first bundle arrives again late.

On the real programs, two custodians accepted A from a phone that could not tell when it had queued it. An earlier backup then sent B, and a later one submitted A again to the third custodian, before its repair.
The recipient, whose own zone is the third's, got A and then B. So it did twice more when all three custodians restarted first. Custodians [exchange their times](../runs-and-branches.md#the-order-of-branches), and the earliest counts.

That is the control of [custody-82](custody-82-branches-misordered-after-two-refills.md), which takes the loss of both first disks too.
