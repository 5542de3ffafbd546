# restore-210: commands refuse a replaced node that a restore has brought back

**Found by** an independent reviewer of tests that had been loosened. Rank 2.

**How it showed.** A node's replacement was lost with all data, and the root key vouched for the stored folders. Whenever the old node led, every command exited with 3, and advised starting relays that ran.

**Cause.** An `admin.toml` lists replaced nodes, and only `authority list --save` took one off that list. That needs a leader which is not on it.

**Fix.** `--vouch-for` believes the nodes of the folders that it is given, whichever of them leads, and saves them in the operator's file. Other operators' commands say which line to change, and when. Since restore-542 they rarely have to.

**Also weighed.** Letting `list --save` follow a replaced leader, or the command go by the root key's card. But rolled-back nodes follow a seized node just the same, and can show an older card that vouches for it. The file does not say when a node was replaced.

**Tests.** The scene marked restore-210.

**Review.** A second reader only read the change, and found nothing.
