# custody-27: a relay with no shutter served off loopback

**Found by** reading the fence's notes. An earlier run without a shutter had 335 late handovers under the freezer of cgroup v1.

**How it showed.** Without `CAP_NET_ADMIN`, a relay on any address started with one line in its log. A worker that is slow to die, as when it is stuck on its disk or held by a debugger, then goes on sending after a revocation's commit.

**Cause.** Only a host with that freezer was refused.

**Fix.** Such a relay refuses to start, and says what to give it. The package's unit has the capability already, and loopback needs none. `allow_weak_fence` gives the old behaviour to those who cannot have it.

**Test.** `by_default_no_relay_that_may_not_filter_packets_starts_off_loopback`.

**Cost.** A relay that was run by hand or in a container without the capability needs it, or the setting, before the upgrade.
