"""Devices that are driven through the Python binding, and through the conformance tests' own client."""

from collections.abc import Iterable, Sequence
from datetime import timedelta
from typing import Any

import postern

from client.device import Device as Client
from client.recorder import Recorder

from .command import need
from .links import Paths
from .network import Network

HOUR = timedelta(hours=1)


def seconds(count: float) -> timedelta:
    return timedelta(seconds=count)


def load(net: Network, device: str, paths: Paths | None = None) -> Any:
    """It is closed with the network at the latest."""
    loaded = postern.Device.load(str(net.home(device)), postern.Options(routes=paths.routes) if paths else None)
    net.cleanups.callback(loaded.close)
    return loaded


def events(device: Any) -> list[Any]:
    taken = []
    while batch := device.next_events(seconds(0)):
        taken += batch
    return taken


def bundles(device: Any) -> list[Any]:
    return [event for event in events(device) if event.is_bundle()]


def accepted(device: Any, sent: Any) -> Any:
    need(device.wait_accepted(sent.id, seconds(60))[0].state != postern.State.QUEUED, "a bundle was not accepted")
    return sent


def read_without_signing(net: Network, device: str, count: int) -> tuple[Any, list[Any]]:
    """What a thief can do with the stock library. Gives the open device, and the bundles."""
    thief = load(net, device)
    thief.set_failover(True)
    thief.follow()
    read: list[Any] = []
    while len(read) < count and (batch := thief.next_events(seconds(15))):
        read += [event for event in batch if event.is_bundle()]
    need(len(read) == count, f"the thief read {len(read)} of {count}")
    return thief, read


def faulty_phone(invite: str) -> Client:
    phone = Client(invite, Recorder({}))
    phone.join()
    return phone


def send_recorded(net: Network, device: Any, key: str, to: str | list[str], payload: bytes, until: int) -> Any:
    """As `Network.send_recorded`, to a mission or a list of names."""
    if key not in net.tickets:
        prepare = device.prepare_for_mission if isinstance(to, str) else device.prepare
        net.tickets[key] = prepare(to, payload, until).text
    return device.send_prepared(net.tickets[key], payload)


def sender_and_phones(net: Network, phones: Sequence[str], sender: str = "hq") -> Any:
    """Gives the open sender, who may write to each of the phones."""
    net.join(net.import_devices(*(f"{name},team-{name}" for name in [sender, *phones])))
    net.grant_all((sender, name) for name in phones)
    device = load(net, sender)
    device.sync(seconds(30))
    return device


def send_all(device: Any, bundles: Iterable[tuple[Any, ...]]) -> Any:
    """Each is its recipients, its payload and maybe its validity. Returns once all are accepted."""
    whole: list[Any] = [(*bundle, HOUR)[:3] for bundle in bundles]
    sent = device.send_all([postern.Outgoing(to=to, payload=payload, valid_for=life) for to, payload, life in whole])
    # Accepted means that all before it on its edge are, too.
    for last in {tuple(to): it for (to, *_), it in zip(whole, sent, strict=True)}.values():
        states = {it.state.name for it in device.wait_accepted(last.id, seconds(120))}
        need(states <= {"ACCEPTED", "DELIVERED"}, f"a bundle is {states}")
    return sent
