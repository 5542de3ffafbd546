# custody-1660: a phone that knew only former custodians waited for minutes behind the thieves

**Found by** [the whole target on separate machines](../where-the-time-goes.md#the-whole-target), at `0e53486da`.

**How it showed.** After a relay's death, some partitions had moved off all three of their custodians. Their phones were offline meanwhile. In the incident, dozens of them took over 5 s, and the longest 192 s. Others, whose one remaining custodian was stale, took up to 22 s.

**Cause.** A relay drops the cards of a partition that it has given up, and so it reset those phones' calls. They then dialled with TLS, as strangers. Each relay that we looked at had about 2,750 strangers waiting, and took 105 a second, which is a wait of 26 s.
The authority answered at once, but it names only some relay, where the phone is a stranger again. A quarter of the fleet had a quarter of the thieves, and hid most of this.

**Fix.** A relay remembers the key and the partition of each card that it drops. It answers such a phone's call as a known one, and its `Welcome` names the new custodians. That is one round trip, and phones need no change.
What it remembers is never a ground for serving, since the phone may have been replaced since. A retirement of the signing key empties it, since a card may have been planted.

| option | why not |
| --- | --- |
| Keep the whole cards | They are on the disk, and no longer renewed or revoked there |
| Let any good pass in, and ask for the card | It needs a new frame, so phones on 0.6.0 would gain nothing |
| Have the authority name the phone's own custodians | The phone would have to say who it is to a server whose key it does not know yet |
| Let more strangers in | The thieves would take the relay's cores again |

**Tests.** `a_former_custodian_shows_a_caller_the_way_ahead_of_strangers`, which fails without the fix, and `a_dropped_card_names_its_caller_only_for_a_partition_elsewhere_and_until_a_retirement`. The gain has not been timed by itself. In [the second run](../where-the-time-goes.md#the-whole-target-again) no such phone was among the slowest, which all took over 8 s for other causes.

**Cost.** About 60 bytes of memory for each dropped card, until the card returns or the relay restarts. A phone whose former custodians have all restarted or died is still a stranger.
