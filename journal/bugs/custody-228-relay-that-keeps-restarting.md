# custody-228: a relay that kept restarting was never replaced

**Found by** an independent tester of the relays.

**How it showed.** One sync in 60 failed, and each ended the worker. After 150 s the relay still had its partitions, and `status` said by turns that all was well.

**Cause.** Each boot's Hello ended the silence, and nothing counted boots.

**Fix.** The leader counts them (`placement/src/boots.rs`), whatever ends each. Five or more, each under a minute apart and spanning a minute, are a loop. `status` says `relay_restarting`, and partitions go to a sound neighbour
if their other two custodians are whole. For 15 minutes balancing brings none back, since an idle disk looks well.

**Tests.** `test_relay_whose_syncs_fail_is_never_replaced.py`, and `only_a_minute_of_short_boots_is_a_loop`.

**Cost.** An operator's own restarts count too, outside maintenance. A new leader counts anew.

**Review.** One, two, three and all six relays were killed every 6 s for 100 s, once with another zone wiped. All mail came, in order.
