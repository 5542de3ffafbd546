"""An incident that no workload can state: Python devices, thieves and an operator's commands, while nodes fail."""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime
from pathlib import Path

from checker.outages import ZONES
from checker.verdict import Verdict
from client.device import Device
from client.hostile import Thief
from client.link import now

from .cluster import Cluster, dev_cluster

RELAYS_PER_ZONE, DEVICES = 2, 10
MARKER = b"conformance plaintext marker"


def awaits_receipts(senders: list[Device]) -> bool:
    """Every sender must hear what became of each bundle, also of those that expired."""
    return any(edge.unsettled for sender in senders for edge in list(sender.outbox.edges.values()))


class Incident:
    def __init__(self, cluster: Cluster, seed: int) -> None:
        self.cluster, self.recorder, self.seed = cluster, cluster.recorder, seed
        self.devices = {f"d{i}": cluster.python_device(f"d{i}", f"m{i % 4}") for i in range(DEVICES)}
        names = list(self.devices)
        self.peers = {name: [names[(i + step) % DEVICES] for step in (1, 2, 5)] for i, name in enumerate(names)}
        for name, peers in self.peers.items():
            for peer in peers:
                cluster.grant(name, peer)
        self.stolen: dict[str, str] = {}
        self.revocations: dict[str, int] = {}
        self.calm, self.over = threading.Event(), threading.Event()

    def _random(self, actor: str) -> random.Random:
        return random.Random(f"{self.seed} {actor}")

    def use(self, name: str) -> None:
        """Plays a device's owner, and then its thief if it is stolen."""
        device, draw = self.devices[name], self._random(name)
        device.collect()
        while not self.over.is_set() and name not in self.stolen:
            device.step()
            if draw.random() < 0.25:
                self._send(device, draw)
            if device.caught_up and draw.random() < 0.1:
                device.collect()
            if draw.random() < 0.01:
                device.hang_up()
                self.over.wait(draw.uniform(0, 5))
        if name in self.stolen:
            self._abuse(Thief(device, self.cluster.relays), name, draw)

    def _send(self, device: Device, draw: random.Random) -> None:
        if to := list(filter(device.identity.grant_to, draw.sample(self.peers[device.name], draw.randint(1, 3)))):
            size = draw.choices([50, 5000, 60_000], [12, 7, 1])[0]
            payload = MARKER + draw.randbytes(size)
            device.outbox.queue(to, payload, draw.choices([2, 6, 3600], [1, 1, 8])[0], urgent=payload[-1] < 64)

    def _abuse(self, thief: Thief, name: str, draw: random.Random) -> None:
        while self.stolen[name] == "stall" and name not in self.revocations and not self.over.is_set():
            if not thief.stalled:
                thief.stall()
            for link in thief.stalled:
                link.look()
            time.sleep(0.01)
        thief.read_on()
        while not self.over.wait(draw.uniform(0.2, 1.5)):
            thief.grab()

    def operate(self) -> None:
        draw, cluster = self._random("operator"), self.cluster
        modes = ["greedy", "stall", "greedy"]
        while not self.calm.wait(draw.uniform(0.5, 2)):
            name = draw.choice([each for each in self.devices if each not in self.stolen])
            edges = [(name, peer) for peer in self.peers[name] if peer not in self.stolen]
            match draw.choice(["suspend", "suspend", "regrant", "steal", "steal", "drain", "rotate"]):
                case "suspend":
                    subject = edges[0] if edges and draw.random() < 0.5 else name
                    cluster.restrict("suspend", subject)
                    time.sleep(draw.uniform(0.5, 3))
                    cluster.restrict("resume", subject)
                case "regrant" if edges:
                    cluster.restrict("revoke", edges[0])
                    cluster.grant(*edges[0])
                case "steal" if modes:
                    self._steal(name, modes.pop(), draw)
                case "drain":
                    relay = cluster.nodes[draw.choice(list(cluster.relays.values()))].name
                    cluster.run("relay", "drain", relay, "--timeout", "4s", expect=(0, 3))
                    cluster.run("relay", "activate", relay)
                case "rotate":
                    cluster.run("authority", "rotate-key", "--root-key", cluster.folder / "dev/root.key")

    def _steal(self, name: str, mode: str, draw: random.Random) -> None:
        # Its recipients are suspended meanwhile, so that its last bundles end up in quarantine.
        recipient = next((peer for peer in self.peers[name] if peer not in self.stolen), None)
        if recipient:
            self.cluster.restrict("suspend", recipient)
        time.sleep(1.5)
        lost_at = now() // 1_000_000
        time.sleep(2)
        self.stolen[name] = mode
        time.sleep(draw.uniform(1, 3))
        self.revocations[name] = self.cluster.restrict("revoke", name)
        if recipient:
            self.cluster.restrict("resume", recipient)
        time.sleep(1)
        self.recorder.note("release_asked", devices=[name], before=lost_at * 1_000_000)
        before = datetime.fromtimestamp(lost_at, UTC).isoformat()
        self.cluster.run("quarantine", "release", "--device", name, "--before", before, "--yes")

    def break_nodes(self) -> None:
        draw, cluster = self._random("faults"), self.cluster
        unlucky = draw.choice(ZONES)
        forgetful = [target for target in cluster.nodes if target.split(":")[1] == unlucky]
        for target in forgetful:
            cluster.fault("snapshot", target)
        while not self.calm.wait(draw.uniform(1, 6)):
            hit = {
                target: draw.choice(["kill", "pause"])
                for target in draw.sample(list(cluster.nodes), draw.randint(1, 3))
            }
            if forgetful and draw.random() < 0.3:
                hit[forgetful.pop(draw.randrange(len(forgetful)))] = draw.choice(["wipe", "rollback"])
            for target, action in hit.items():
                cluster.fault(action, target)
            time.sleep(draw.choice([0.2, 1, 3, 8, 11]))
            for target, action in hit.items():
                cluster.fault("resume" if action == "pause" else "start", target)

    def play(self, seconds: float) -> None:
        with ThreadPoolExecutor(DEVICES + 2) as pool:
            users = [pool.submit(self.use, name) for name in self.devices]
            troubles = [pool.submit(self.operate), pool.submit(self.break_nodes)]
            try:
                time.sleep(seconds)
                self.calm.set()
                for each in troubles:
                    each.result()
                self.cluster.await_repair()
            finally:
                self.calm.set()
                self.over.set()
            for each in users:
                each.result()
            honest = [device for name, device in self.devices.items() if name not in self.stolen]
            list(pool.map(lambda device: device.run_until(lambda: device.outbox.is_answered), honest))
            list(pool.map(Device.catch_up, honest))
            list(pool.map(lambda device: device.run_until(lambda: not awaits_receipts(honest)), honest))
        self.recorder.note("settled", timed_out=False)
        for name, number in self.revocations.items():
            self.cluster.report(number, name)
        keys = [key for device in self.devices.values() for key in device.outbox.payload_keys[-1:]]
        self.cluster.search([MARKER, *keys])


def play(folder: Path, seed: int, seconds: float) -> Verdict:
    with dev_cluster(folder, RELAYS_PER_ZONE) as cluster:
        try:
            Incident(cluster, seed).play(seconds)
        finally:
            cluster.recorder.save(folder / "history/incident.jsonl")
    return Verdict(cluster.recorder.events, RELAYS_PER_ZONE)
