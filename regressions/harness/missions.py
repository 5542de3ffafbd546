"""Missions that fill themselves, and the runbook for a lost operator's key."""

import time

from .command import Answer, utc
from .network import Network

ANY_NUMBER = ("--max-leavers", "999", "--max-ended", "9999")


def filled(net: Network, mission: str, members: str, lead: str = "hq") -> None:
    """A mission that keeps itself filled, as docs/missions.md makes one."""
    net.op("mission", "set", mission, "--members", members, "--talk", "announce")
    net.op("mission", "join", mission, lead, "--lead")


def fleet(net: Network, lead: str) -> None:
    """The manual's mission for the whole fleet, which its lead has heard of."""
    filled(net, "everyone", "all", lead)
    net.dev(lead, "recv", "--follow", "--timeout", "2s", must=False)


def members(net: Network, mission: str) -> set[str]:
    return {device["name"] for device in net.op("device", "list", "--mission", mission).records}


def order_gets_to(net: Network, sender: str, mission: str, recipient: str, patience: str = "6s") -> bool:
    """Whether a new order for that mission does."""
    text = f"order {time.monotonic_ns()}"
    net.dev(sender, "recv", "--follow", "--timeout", "2s", must=False)
    net.order(sender, mission, text, "--timeout", patience, must=False)
    return text in net.recv(recipient).texts


def time_of_loss() -> str:
    """A time that lies clear of all before and after."""
    time.sleep(3)
    lost = time.time()
    time.sleep(2)
    return utc(lost)


def undo_key(net: Network, name: str, lost: str, action: str = "revoke") -> Answer:
    """Steps 1 and 3 of docs/respond-to-a-theft.md."""
    net.op("operator", "revoke", name, "--yes")
    return net.op(action, "--issued-by", name, "--since", lost, "--open-invites", "--yes", must=False)
