"""Plays a fault on real nodes in distant zones, under load."""

import shutil
import time
from argparse import ArgumentDefaultsHelpFormatter, ArgumentParser, Namespace
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import waits
from network import SCRATCH, ZONES, Network, wait_until
from workload import Workload

FAULT_AT = 20


def begin(options: Namespace, workload: Workload) -> Network:
    network = Network(options.relays_a_zone, options.congestion_control, options.logs)
    network.play(workload.write())
    if options.mbit_s:
        network.limit(options.mbit_s, options.queue_ms)
    return network


def large(options: Namespace, workload: Workload) -> Network:
    """some phones send large bundles"""
    for index in range(options.senders):
        sender, recipient = workload.add(f"u{index}", index), workload.add(f"f{index}", index + 1)
        workload.at(2, {"op": "online", "devices": [sender, recipient] if options.collect else [sender]})
        workload.at(FAULT_AT, workload.send(sender, recipient, options.bytes, options.each))
    network = begin(options, workload)
    counts = []
    for second in (5, FAULT_AT, options.seconds):
        network.at(second)
        counts.append(network.bytes_between_zones())
    usual = (counts[1] - counts[0]) / (FAULT_AT - 5)
    network.say(f"small bundles take {usual * 8 / 6e6:.2f} Mbit/s on the average way between zones")
    if payload := options.senders * options.each * options.bytes:
        extra = counts[2] - counts[1] - usual * (options.seconds - FAULT_AT)
        network.say(f"large bundles have taken {extra / payload:.2f} times their size, with TCP's and IP's headers")
    return network


def refill(options: Namespace, workload: Workload) -> Network:
    """a relay loses 100 MB"""
    for index, sender in enumerate(workload.steady[:100]):
        workload.backlog.append(workload.send(sender, workload.add(f"f{index}", index), 100_000, 10))
    network = begin(options, workload)
    network.at(FAULT_AT)
    network.kill("north-0")
    shutil.rmtree(SCRATCH / "north-0" / "data")
    network.start("north-0")
    wait_until("the loss is not noticed", lambda: not network.is_well())
    wait_until("the relay is not refilled", network.is_well, 300)
    network.say(f"refilled in {time.time() - network.began - FAULT_AT:.0f} s")
    return network


def leaders_zone_first(network: Network) -> list[str]:
    leaders = network.leaders()
    return sorted(ZONES, key=lambda zone: f"authority-{zone}" not in leaders)


@contextmanager
def without(zone: str, network: Network, options: Namespace) -> Iterator[None]:
    """The body runs 15 s after the zone has gone. Everything is mended 10 s before the load ends."""
    network.at(FAULT_AT)
    network.say(f"{zone} goes down")
    for name in (name for name, node in network.nodes.items() if node.zone == zone):
        network.power_off(name)
    network.at(FAULT_AT + 15)
    yield
    network.at(options.seconds - 10)
    for name, node in network.nodes.items():
        network.delay_syncs(name, 0)
        if not node.process:
            network.power_on(name)


def slow_follower(options: Namespace, workload: Workload) -> Network:
    """a zone is down, and the other follower's disk is slow"""
    network = begin(options, workload)
    _, slow, dead = leaders_zone_first(network)
    with without(dead, network, options):
        network.delay_syncs(f"authority-{slow}", options.authority_sync)
    return network


def slow_election(options: Namespace, workload: Workload) -> Network:
    """a follower's disk is slow, and then the leader's zone goes down"""
    network = begin(options, workload)
    dead, slow, _ = leaders_zone_first(network)
    network.delay_syncs(f"authority-{slow}", options.authority_sync)
    with without(dead, network, options):
        return network


def slow_relay(options: Namespace, workload: Workload) -> Network:
    """a zone is down, and a relay's disk is slow"""
    network = begin(options, workload)
    with without("west", network, options):
        network.delay_syncs("north-0", options.relay_sync)
    return network


def dead_relay(options: Namespace, workload: Workload) -> Network:
    """a zone is down, and one more relay"""
    network = begin(options, workload)
    with without("west", network, options):
        network.power_off("north-0")
    return network


SCENES = {scene.__name__: scene for scene in (large, refill, slow_follower, slow_election, slow_relay, dead_relay)}


def main() -> None:
    parser = ArgumentParser("bench/zones/run", description=__doc__, formatter_class=ArgumentDefaultsHelpFormatter)
    add = parser.add_argument
    add("scene", choices=SCENES, help="; ".join(f"{name}: {scene.__doc__}" for name, scene in SCENES.items()))
    add("--seconds", type=int, default=90, help=f"of load; the fault comes after {FAULT_AT}")
    add("--relays-a-zone", type=int, default=1, help="in each of the three")
    add("--mbit-s", type=int, default=10, help="of each way between two zones; 0 for no limit")
    add("--queue-ms", type=int, default=1000, help="what the router holds before it drops packets")
    add("--congestion-control", default="cubic", help="of the nodes' TCP")
    add("--senders", type=int, default=6, help="of large bundles")
    add("--each", type=int, default=1, help="how many each of them sends")
    add("--bytes", type=int, default=16_000_000, help="of each")
    add("--collect", action="store_true", help="their recipients are online")
    add("--authority-sync", type=float, default=2, help="seconds, on an authority node's slow disk")
    add("--relay-sync", type=float, default=3, help="seconds, on a relay's slow disk")
    add("--logs", type=Path, default=Path("target/zones"), help="gets the nodes' logs")
    options = parser.parse_args()
    network = SCENES[options.scene](options, Workload(options.seconds))
    network.fleet.wait()
    waits.report(network.began)
    network.check()


if __name__ == "__main__":
    main()
