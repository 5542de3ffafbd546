"""Real nodes, each in a network namespace of its own. This process's namespace is their router, and has the phones."""

import json
import os
import shutil
import signal
import struct
import subprocess
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import permutations
from pathlib import Path
from typing import Any

ZONES = {"north": 1, "south": 2, "west": 3}
SCRATCH = Path(os.environ["SCRATCH"])
HISTORY = SCRATCH / "run" / "history"
ADMIN = SCRATCH / "net" / "admin.toml"
MACHINE = Path(__file__).parents[2] / "regressions" / "harness" / "machine.c"
ROUTER = "10.9.0.1"


def run(*words: object) -> str:
    return subprocess.run([str(word) for word in words], check=True, stdout=subprocess.PIPE, text=True).stdout


def shell(*lines: str, inside: tuple[str, ...] = ()) -> None:
    run(*inside, "sh", "-ec", "\n".join(lines))


def wait_until(what: str, is_so: Callable[[], bool], seconds: float = 90) -> None:
    deadline = time.monotonic() + seconds
    while not is_so():
        if time.monotonic() > deadline:
            raise TimeoutError(what)
        time.sleep(0.05)


@dataclass
class Node:
    zone: str
    inside: tuple[str, ...]
    command: list[str]
    environment: dict[str, str] = field(default_factory=dict)
    process: subprocess.Popen[bytes] | None = None


class Network:
    def __init__(self, relays_a_zone: int, congestion_control: str, logs: Path) -> None:
        self.nodes: dict[str, Node] = {}
        self.congestion_control, self.logs, self.began = congestion_control, logs, time.time()
        logs.mkdir(parents=True, exist_ok=True)
        for old in logs.glob("*.log"):
            old.unlink()
        run("cc", "-shared", "-fPIC", MACHINE, "-o", SCRATCH / "machine.so", "-ldl")
        self._start_router()
        addresses = (f"--authority={zone}=10.{number}.0.100:7400" for zone, number in ZONES.items())
        run("postern", "init", "--dir", ADMIN.parent, *addresses)
        for zone in ZONES:
            self._add_host(f"authority-{zone}", zone, 100, "authority", ADMIN.parent)
        self.admin("authority", "found", "--root-key", ADMIN.parent / "root.key")
        relays = [(f"{zone}-{index}", zone, index + 1) for zone in ZONES for index in range(relays_a_zone)]
        for name, zone, host in relays:
            added = self.admin("relay", "add", name, "--zone", zone, "--address", f"10.{ZONES[zone]}.0.{host}:7400")
            run("postern", "relay", "init", "--dir", SCRATCH / name, "--invite", added["invite"])
        for name, zone, host in relays:
            self._add_host(name, zone, host, "relay", SCRATCH)
        wait_until("the network is not well", self.is_well)

    def _start_router(self) -> None:
        wan = subprocess.Popen(["nice", "-n", "-10", "postern-wan", "40", "120", "80"], stdout=subprocess.PIPE)
        if not (wan.stdout and wan.stdout.readline()):
            raise RuntimeError("postern-wan did not start")
        shell(
            "ip link set lo up",
            f"ip address add {ROUTER}/32 dev lo",
            "cd /proc/sys/net/ipv4",
            "echo 1 >ip_forward",
            "echo 0 | tee conf/*/rp_filter conf/*/send_redirects",
            "ip link set wan txqueuelen 20000 up",
            "ip route add default dev wan table 100",
            *(f"ip rule add pref 10 {it} lookup main" for it in ("iif wan", "iif lo", f"to {ROUTER}")),
            *(f"ip rule add pref 20 from 10.{it}.0.0/16 to 10.{it}.0.0/16 lookup main" for it in ZONES.values()),
            "ip rule add pref 30 lookup 100",
        )

    def _add_host(self, name: str, zone: str, host: int, role: str, parent: Path) -> None:
        address, interface = f"10.{ZONES[zone]}.0.{host}", f"v{ZONES[zone]}x{host}"
        keeper = subprocess.Popen(["unshare", "--net", "sleep", "infinity"]).pid
        own = Path("/proc/self/ns/net").readlink()
        wait_until("there is no namespace", lambda: Path(f"/proc/{keeper}/ns/net").readlink() != own)
        inside = ("nsenter", "--net", f"--target={keeper}")
        shell(
            f"ip link add {interface} type veth peer name eth0 netns {keeper}",
            f"ip address add {ROUTER}/32 dev {interface}",
            f"ip link set {interface} up",
            f"ip route add {address} dev {interface}",
        )
        shell(
            "ip link set lo up",
            f"ip address add {address}/32 dev eth0",
            "ip link set eth0 up",
            f"ip route add {ROUTER} dev eth0",
            f"ip route add default via {ROUTER} congctl {self.congestion_control}",
            inside=inside,
        )
        machine = SCRATCH / f"machine-{name}"
        machine.mkdir()
        environment = {"LD_PRELOAD": str(SCRATCH / "machine.so"), "MACHINE": str(machine)}
        self.nodes[name] = Node(zone, inside, ["postern", role, "run", "--dir", str(parent / name)], environment)
        self.start(name)

    def start(self, name: str) -> None:
        node = self.nodes[name]
        with (self.logs / f"{name}.log").open("a") as log:
            command, environment = [*node.inside, *node.command], os.environ | node.environment
            node.process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True, env=environment)

    def kill(self, name: str) -> None:
        if process := self.nodes[name].process:
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()
            self.nodes[name].process = None

    def power_off(self, name: str) -> None:
        shell("tc qdisc add dev eth0 root pfifo limit 0", inside=self.nodes[name].inside)
        self.kill(name)

    def power_on(self, name: str) -> None:
        shell("tc qdisc del dev eth0 root", inside=self.nodes[name].inside)
        self.start(name)

    def delay_syncs(self, name: str, seconds: float) -> None:
        draft = Path(self.nodes[name].environment["MACHINE"]) / "draft"
        draft.write_bytes(struct.pack("q", int(seconds * 1e6)))
        draft.rename(draft.with_name("sync-us"))

    def leaders(self) -> list[str]:
        return [name for name in self.nodes if self.metric(name, "postern_authority_leading")]

    def limit(self, mbit_s: int, queue_ms: int) -> None:
        """Gives each way between two zones that rate, and one queue for all its connections."""
        shell("tc qdisc add dev wan root handle 1: htb")
        for a, b in permutations(ZONES.values(), 2):
            match = f"match ip src 10.{a}.0.0/16 match ip dst 10.{b}.0.0/16"
            shell(
                f"tc class add dev wan parent 1: classid 1:{a}{b} htb rate {mbit_s}mbit quantum 1500",
                f"tc qdisc add dev wan parent 1:{a}{b} bfifo limit {mbit_s * 125 * queue_ms}",
                f"tc filter add dev wan parent 1: protocol ip u32 {match} flowid 1:{a}{b}",
            )

    def bytes_between_zones(self) -> int:
        """With the packets' headers."""
        return int(json.loads(run("ip", "-json", "-stats", "link", "show", "wan"))[0]["stats64"]["tx"]["bytes"])

    def admin(self, *words: object) -> dict[str, Any]:
        """The command's last record, if it has one."""
        command = ["postern", "--json", "--admin", str(ADMIN), *map(str, words)]
        lines = subprocess.run(command, check=False, capture_output=True, text=True).stdout.splitlines()
        return dict(json.loads(lines[-1])) if lines else {}

    def is_well(self) -> bool:
        status = self.admin("status", "--timeout", "3s")
        return bool(status.get("ready") and status["diagnosis"]["health"] == "well")

    def metric(self, name: str, metric: str) -> float | None:
        url = f"http://127.0.0.1:{9470 if name.startswith('authority') else 9471}/metrics"
        page = subprocess.run([*self.nodes[name].inside, "curl", "-sm2", url], check=False, capture_output=True)
        values = (line.split() for line in page.stdout.decode().splitlines())
        return next((float(words[1]) for words in values if words[:1] == [metric]), None)

    def say(self, text: str) -> None:
        print(f"[{time.time() - self.began:5.0f} s] {text}")

    def at(self, second: float) -> None:
        time.sleep(max(0, self.began + second - time.time()))

    def play(self, workload: Path) -> None:
        """Returns as the load begins, from when seconds are counted."""
        log = self.logs / "fleet.log"
        options = ["--out", str(HISTORY.parent), "--admin", str(ADMIN), "--final-timeout", "60s", "--threads", "2"]
        with log.open("w") as out:
            self.fleet = subprocess.Popen(["postern-fleet", "run", str(workload), *options], stdout=out, stderr=out)
        wait_until(f"the load does not begin: see {log}", lambda: "phase load\n" in log.read_text(), 180)
        self.began = time.time()
        threading.Thread(target=self._watch, daemon=True).start()

    def _watch(self) -> None:
        last = None
        while self.fleet.poll() is None:
            problems = self.admin("status", "--timeout", "3s").get("problems", [{"code": "", "message": "no answer"}])
            leaders = self.leaders()
            closed = [it for it in self.nodes if (self.metric(it, "postern_relay_checkpoint_age_seconds") or 0) > 7]
            state = (leaders, closed, {problem["code"] for problem in problems})
            if state != last:
                messages = " | ".join(problem["message"] for problem in problems)
                self.say(f"leading: {leaders}; without a lease: {closed}; status: {messages or 'well'}")
            last = state
            time.sleep(2)

    def check(self) -> None:
        """Waits for the workload's end, and fails if it or its history does."""
        played = self.fleet.wait()
        checked = subprocess.run(["postern-fleet", "check", HISTORY], check=False, capture_output=True, text=True)
        if played or checked.returncode:
            shutil.copytree(HISTORY, self.logs / "history", dirs_exist_ok=True)
            raise SystemExit(f"{checked.stdout}{checked.stderr}The run has failed. Its files are in {self.logs}")
        print(checked.stdout.splitlines()[-1])
