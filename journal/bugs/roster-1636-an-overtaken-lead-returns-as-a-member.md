# roster-1636: someone whom one sync appoints, and an overlapping one leaves out, returns as a plain member

**Found by** the model of [interrupted commands](../interrupted-commands.md), in seed 420001174. It is open.

**How it shows.** A sync in parts moves `dee` to `red` as its lead. A second sync overtakes it, and takes her off the roster between her leaving and her joining. A third lists her in `red`, and says nothing of leads. She comes back as a plain member, so a rule of `leads` gives her fewer edges. Had the first two run in turn, she would have come back as the lead.

**Cause.** A leaver gets back the part that her leaving records. The overtaken sync never logged her joining, so she never left `red` as its lead.

Seed 420002598 ends alike after a restore that lost a leaver's card. Tending repeats her leaving of the mission under a new number, and by reading, only a leaving with the number of her leaving of the roster gives a part back.

**What to do.** Have the roster say who leads, or run `mission join --lead`.
