# truth-936: a backup called a bundle unsent since it had not heard of the recipient's joining

See the review in [clocks-and-new-grants.md](../clocks-and-new-grants.md).
