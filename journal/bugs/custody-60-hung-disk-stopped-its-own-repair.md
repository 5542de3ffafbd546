# custody-60: a relay whose disk hung stopped the repair that replaced it

**Found by** an independent tester of the core. The scene of custody-31 hung only syncs.

**How it showed.** One relay's disk hung for reads too. Its successor asked it for some partitions and waited for ever, though both other zones were whole.

**Cause.** The relay answered pings from memory, and so passed for healthy. A merge ended only with its link, and a partition has one merge at a time.

**Fix.** A relay whose disk has had one read for 10 s ends its links with phones and those that peers have dialled, and takes no more until the read ends. To them it is down. It tells the authority, which says `disk_stuck` and replaces it after 60 s.
Apart from that, a relay hangs up on a peer that has left a merge unanswered for 30 s, and has sent no record for any merge ahead of it. That covers a peer of an earlier release.

A relay that cannot sync but can read stays. Nobody waits for its writes alone, and it still serves as a source.

**Tests.** `a_relay_whose_disk_hangs_in_a_read_turns_phones_and_peers_away_until_it_reads_again`, `no_merge_waits_for_ever_for_a_peer_that_answers_only_pings`, and a scene in `test_repair.py`.

**Cost.** One read that hangs takes the whole relay out. A disk that stalls for over 10 s costs its phones a reconnection.
