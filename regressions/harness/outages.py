"""Power cuts, and requests that are made while the authority waits for relays."""

import time
from collections.abc import Callable
from pathlib import Path

from .command import Answer, need, wait_for
from .deployment import RELAYS
from .network import Network

PENDING = 3
KEPT = "it is kept by"
ORDERS = "last night's orders"


def with_orders_for_ben(deploy: Callable[..., Network], *arguments: object) -> Network:
    net = deploy(*arguments, partitions=8)
    net.pair("ana", "ben")
    net.send("ana", "ben", ORDERS)
    return net


def ask(net: Network, *words: object, key: Path | None = None, timeout: str = "4s") -> Answer:
    return net.op(*words, "--yes", "--timeout", timeout, key=key, must=False)


def power_cut(net: Network, backup: Path | None = None, relays_up: int = 2) -> None:
    """Everything stops. The nodes come back, from the backup if there is one, and wait for the other relays."""
    net.nodes.kill(*net.nodes)
    if backup:
        net.load_backup(backup)
    net.nodes.start(*net.nodes.authorities, *RELAYS[:relays_up])
    waits = {"restoring", "blackout", "witnesses_missing"}
    need(wait_for(lambda: waits & set(net.problems()), 60), "the authority waits for nobody")
    time.sleep(5)


def relays_return(net: Network, relays_up: int = 2) -> None:
    """Until the authority waits for no relay. It may still wait for an operator."""
    net.nodes.start(*RELAYS[relays_up:])
    need(wait_for(lambda: net.is_well() or "repeat that now" in net.advice(), 60, 1), "the authority still waits")


def is_held_up(net: Network) -> bool:
    return bool({"restriction_held_up", "mail_held"} & set(net.problems()))


def give_up(net: Network) -> None:
    """Deliveries go on without any of the requests that are held up."""
    left = net.op("authority", "resume-deliveries", "--yes").last["held_up"]
    if left:
        net.op("authority", "resume-deliveries", "--yes", "--give-up", *(it["id"] for it in left))


def exited(net: Network) -> list[str]:
    """The nodes that have ended by themselves."""
    return [name for name, node in net.nodes.items() if node.process and node.process.poll() is not None]
