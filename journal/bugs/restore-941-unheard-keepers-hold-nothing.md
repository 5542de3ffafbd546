# restore-941: a request whose keepers are all unheard holds nothing

**Found by** the design of [kept requests](../kept-requests.md), as its limit. Open.

**How it shows.** A revocation is left with one relay only, which then stays down. The nodes start, hear the other two zones, wait 3 s, and deliver. The hold begins when that relay is back. If every keeper loses its disk, it never does.

**Why it stays.** That state is the one which an ordinary outage leaves with one zone down, and that must need no person. The command's answer names the keepers, and says that a leader must hear one.
