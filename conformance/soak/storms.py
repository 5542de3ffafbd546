"""Combinations of faults. Each gets the three zones in a random order, and times in milliseconds."""

import os

from .workload import DAY_MS, PAST_A_LEASE_MS, Storm, Workload


def only_copy_away(load: Workload, zones: list[str]) -> None:
    """Two zones accept alone. Then one of them loses its disks while the other is down."""
    absent, lost, keeper = zones
    load.fault(0, "snapshot", *load.relays(lost))
    load.outage(1000, 4500, "cut", *load.relays(absent))
    load.outage(5000, 5000, load.random.choice(["kill", "pause"]), *load.relays(keeper))
    load.outage(5000, 300, load.random.choice(["wipe", "rollback"]), *load.relays(lost))


def old_disks_with_no_authority(load: Workload, zones: list[str]) -> None:
    load.fault(0, "snapshot", *load.relays(zones[0]))
    load.outage(4000, 6000, "cut_authority", *load.relays(zones[0]))
    load.outage(4500, 300, "rollback", *load.relays(zones[0]))
    load.outage(1000, PAST_A_LEASE_MS, "cut_authority", *load.relays(zones[1]))


def authority_out(load: Workload, zones: list[str]) -> None:
    load.outage(1000, PAST_A_LEASE_MS, load.random.choice(["pause", "kill", "cut"]), "authority:all")
    load.outage(load.random.uniform(2000, 9000), 500, "kill", load.random.choice(load.relays(zones[0])))
    load.fault(3000, "skew", *load.relays(zones[1]), ms=-DAY_MS)
    load.fault(PAST_A_LEASE_MS, "skew", *load.relays(zones[1]), ms=0)


def two_zones_out(load: Workload, zones: list[str]) -> None:
    load.outage(1000, 5000, load.random.choice(["pause", "cut"]), f"zone:{zones[0]}")
    load.outage(2000, 3000, load.random.choice(["kill", "corrupt", "wipe"]), f"zone:{zones[1]}")


def everything_restarts(load: Workload, zones: list[str]) -> None:
    load.fault(0, "snapshot", f"zone:{zones[0]}")
    load.fault(2500, "kill", "all")
    load.fault(2500, load.random.choice(["rollback", "corrupt", "wipe"]), f"zone:{zones[0]}")
    for i, zone in enumerate(load.random.sample(zones, 3)):
        load.fault(3000 + 1200 * i, "start", f"zone:{zone}")


def authority_goes_back(load: Workload, zones: list[str]) -> None:
    load.fault(0, "snapshot", "authority:all")
    load.outage(6000, 500, load.random.choice(["rollback", "wipe"]), "authority:all")
    load.outage(5000, 4000, "pause", load.random.choice(load.relays(zones[0])))


def frozen_leader_and_relays(load: Workload, zones: list[str]) -> None:
    load.fault(0, "skew", f"authority:{zones[1]}", ms=load.random.choice([DAY_MS, -DAY_MS]))
    load.outage(1000, PAST_A_LEASE_MS, "pause", "authority:leader")
    for relay in load.relays(zones[0]):
        load.outage(load.random.uniform(500, 2000), load.random.uniform(6000, 11_000), "pause", relay)
    load.fault(PAST_A_LEASE_MS + 1000, "skew", f"authority:{zones[1]}", ms=0)


def wrong_clocks(load: Workload, zones: list[str]) -> None:
    """Most of the authority's clocks step, and its leader changes meanwhile."""
    skewed = [f"zone:{zone}" for zone in zones[: load.random.choice([2, 3])]]
    load.fault(500, "skew", *skewed, ms=load.random.choice([DAY_MS, -DAY_MS, -20_000, 20_000]))
    load.outage(3000, 2500, "kill", "authority:leader")
    load.fault(9000, "skew", *skewed, ms=0)


def flapping(load: Workload, zones: list[str]) -> None:
    """Every relay has short troubles of its own, so catch-ups are interrupted again and again."""
    for zone in zones:
        actions = ["kill", "pause", "cut", "cut_authority"] + (["wipe", "corrupt"] if zone == zones[0] else [])
        for relay in load.relays(zone):
            t = load.random.uniform(0, 3000)
            while t < 9000:
                length = load.random.uniform(50, 1200)
                load.outage(t, length, load.random.choice(actions), relay)
                t += length + load.random.uniform(100, 3500)


def down_to_one(load: Workload, zones: list[str]) -> None:
    """Two custodians are away until their seats are given to others, and one comes back on an old disk."""
    forgetful, absent = (load.random.choice(load.relays(zone)) for zone in zones[:2])
    load.fault(0, "snapshot", forgetful)
    load.outage(2000, load.random.uniform(11_000, 15_000), "rollback", forgetful)
    load.outage(3000, load.random.uniform(11_000, 15_000), load.random.choice(["cut", "pause"]), absent)
    load.outage(load.random.uniform(12_000, 16_000), 400, "kill", *load.relays(zones[2]))


def replaced_and_back(load: Workload, zones: list[str]) -> None:
    """A relay is away for the minute after which it is replaced, and all else fails during the transfer."""
    relay = load.random.choice(load.relays(zones[0]))
    load.fault(0, "snapshot", relay)
    load.outage(1000, 64_000, "rollback", relay)
    load.outage(60_000, 8000, "pause", load.random.choice(load.relays(zones[1])))
    load.outage(load.random.uniform(60_000, 63_000), 500, "kill", *load.relays(zones[2]))
    load.outage(load.random.uniform(60_000, 63_000), 3000, "kill", "authority:leader")


def restart_with_a_wrong_clock(load: Workload, zones: list[str]) -> None:
    """No clock runs through the gap, and at first only two nodes can say what time it is."""
    load.fault(0, "skew", f"zone:{zones[0]}", ms=load.random.choice([DAY_MS, -DAY_MS, 30_000, -30_000]))
    load.fault(1000, "kill", "all")
    for t, zone in zip([5000, 5500, 11_000], zones, strict=True):
        load.fault(t, "start", f"zone:{zone}")
    load.fault(13_000, "skew", f"zone:{zones[0]}", ms=0)


def everything_freezes(load: Workload, _zones: list[str]) -> None:
    load.outage(1500, load.random.choice([5000, 8000, PAST_A_LEASE_MS]), "pause", "all")


def detours(load: Workload, zones: list[str]) -> None:
    """Two zones reach the authority only through the third, whose relays then fail in turn, during an election."""
    load.outage(500, 26_000, "cut_direct", *load.relays(zones[0]), *load.relays(zones[1]))
    for carrier in load.relays(zones[2]):
        action = load.random.choice(["kill", "pause", "cut", "wipe"])
        load.outage(load.random.uniform(5000, 11_000), load.random.uniform(500, PAST_A_LEASE_MS), action, carrier)
    load.outage(load.random.uniform(3000, 16_000), 4000, load.random.choice(["kill", "pause"]), "authority:leader")
    load.outage(load.random.uniform(3000, 20_000), 300, "kill", load.random.choice(load.relays(zones[0])))


def heir_hands_back(load: Workload, zones: list[str]) -> None:
    """A relay returns within the minute. Its heirs lose their disks around that time, and a survivor is away."""
    owner, *heirs = load.random.sample(load.relays(zones[0]), load.relays_per_zone)
    back = load.random.uniform(15_000, 20_000)
    load.fault(0, "snapshot", owner, *heirs)
    load.outage(1000, back - 1000, load.random.choice(["kill", "pause", "cut", "rollback", "wipe"]), owner)
    for heir in heirs:
        load.outage(back + load.random.uniform(-2000, 3000), 300, load.random.choice(["rollback", "wipe"]), heir)
    survivor, action = load.random.choice(load.relays(zones[1])), load.random.choice(["kill", "pause", "cut"])
    load.outage(back + load.random.uniform(-4000, 3000), load.random.uniform(300, 8000), action, survivor)


def heir_outlives_both_survivors(load: Workload, zones: list[str]) -> None:
    """While heirs rest, one survivor goes. The other restarts or freezes just as they begin to fetch old mail."""
    first, second, third = (load.random.choice(load.relays(zone)) for zone in zones)
    load.fault(0, "snapshot", second)
    load.outage(1000, 33_000, load.random.choice(["kill", "pause"]), first)
    load.outage(load.random.uniform(10_000, 14_000), 19_000, load.random.choice(["kill", "rollback", "wipe"]), second)
    load.outage(load.random.uniform(20_000, 27_000), 2000, load.random.choice(["kill", "pause"]), third)


def slow_relays_and_backlogs(load: Workload, zones: list[str]) -> None:
    """Phones with long mailboxes come back to starved relays, and are sent on to others, of which one is refilling."""
    load.fault(0, "snapshot", *load.relays(zones[1]))
    for name in load.honest[::2]:
        sender = load.random.choice([it for it in load.peers[name] if it in load.honest and name in load.peers[it]])
        load.at(1, "offline", devices=[name])
        load.at(
            load.random.uniform(2, 4000), "send", **{"from": sender}, to=[name], bytes=900, valid_s=3600, count=1500
        )
        load.at(load.random.uniform(10_000, 12_000), "online", devices=[name])
    load.fault(7000, "throttle", *load.relays(zones[0]), cpu=load.random.choice([0.02, 0.05]))
    load.outage(
        load.random.uniform(8000, 12_000), 300, load.random.choice(["rollback", "wipe"]), *load.relays(zones[1])
    )
    load.outage(load.random.uniform(10_000, 14_000), 3000, "pause", load.random.choice(load.relays(zones[2])))
    load.fault(20_000, "unthrottle", *load.relays(zones[0]))


def long_troubles(load: Workload, zones: list[str]) -> None:
    """Like flapping, but long enough for heirs, detours and elections, which overlap in no planned way."""
    load.fault(0, "snapshot", f"zone:{zones[0]}")
    for zone in zones:
        actions = ["kill", "pause", "cut"] + (["wipe", "rollback"] if zone == zones[0] else [])
        for node in [f"authority:{zone}", *load.relays(zone)]:
            t = load.random.uniform(500, 30_000)
            while t < 24_000:
                length = load.random.choice([300, 3000, 11_000, 15_000]) * load.random.uniform(0.9, 1.1)
                load.outage(t, length, load.random.choice(actions + ["cut_direct"] * node.startswith("relay")), node)
                t += length + load.random.uniform(500, 20_000)


STORMS: list[Storm] = [
    only_copy_away,
    old_disks_with_no_authority,
    authority_out,
    two_zones_out,
    everything_restarts,
    authority_goes_back,
    frozen_leader_and_relays,
    wrong_clocks,
    flapping,
    down_to_one,
    replaced_and_back,
    restart_with_a_wrong_clock,
    everything_freezes,
    detours,
    heir_hands_back,
    heir_outlives_both_survivors,
    long_troubles,
]
# Only root can throttle a node.
if os.geteuid() == 0:
    STORMS.append(slow_relays_and_backlogs)
