# truth-935: a backup took a mark for proof that a bundle was never sent

See the review in [clocks-and-new-grants.md](../clocks-and-new-grants.md).
