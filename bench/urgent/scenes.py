"""Times orders of 1 KB, from `send` to the recipient's application, while a slow link is full of something else.

file      The same sender's file comes down the link, and must then complete.
upload    The sender's own link is slow, and its file goes up. That must complete too.
bundle    Another sender's bundle of 16 MB comes down.
backlog   Twenty other senders' 10,000 bundles of 1 KB come down.
expired   The sender comes back on a slow link with one SOS, behind 1,440 positions that have expired on the phone.
latest    The same, but the positions are valid and replace each other.
mixed     As `expired`, but a message that is still valid is ahead of the positions.
"""

import argparse
import hashlib
import json
import os
import random
import subprocess
import sys
import tempfile
import threading
import time
from collections import defaultdict
from concurrent.futures import Future, ThreadPoolExecutor, wait
from datetime import timedelta
from pathlib import Path

from postern import Device, Outgoing, State

SOS_SCENES = ["expired", "latest", "mixed"]
SCENES = ["file", "upload", "bundle", "backlog", *SOS_SCENES]
POSITIONS = 1_440
ZONES = ["north", "south", "west"]
# Senders, bundles of each, and their bytes.
OTHER_MAIL = {"bundle": (1, 1, 16_000_000), "backlog": (20, 500, 1_000)}
PATIENCE = timedelta(seconds=120)
ORDERS_APART_S = 6
# When it came, and whether it was shown as urgent.
Arrival = Future[tuple[float, bool]]


def postern(*words: str) -> str:
    return subprocess.run(["postern", "--json", *words], check=True, capture_output=True, text=True).stdout


def enrol(name: str, reaches: str | None = None) -> Device:
    added = json.loads(postern("device", "add", name, "--mission", name, "--zone", random.choice(ZONES)))
    device = Device.join(name, added["invite"], PATIENCE)
    if reaches:
        postern("grant", "add", name, reaches, "--for", "1d")
    device.sync(PATIENCE)
    return device


class Phone:
    def __init__(self, name: str, link: list[str] | None) -> None:
        radio = ["postern-radio", *link, "--until", "-", "--figures", f"{name}.json", "--"] if link else []
        command = [*radio, sys.executable, str(Path(__file__).with_name("phone.py")), name]
        self.name = name
        self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._arrivals: dict[str, Arrival] = defaultdict(Future)
        started, caught_up = self.arrival(b"started"), self.arrival(b"caught up")
        threading.Thread(target=self._listen, daemon=True).start()
        self.await_started = lambda: started.result(PATIENCE.seconds)
        self.await_caught_up = lambda: caught_up.result(PATIENCE.seconds)

    def _listen(self) -> None:
        for line in self._process.stdout or []:
            digest, urgent = json.loads(line)
            if not self._arrivals[digest].done():
                self._arrivals[digest].set_result((time.monotonic(), urgent))

    def close(self) -> None:
        self._process.stdin.close()
        self._process.wait()

    def arrival(self, content: bytes) -> Arrival:
        return self._arrivals[hashlib.sha256(content).hexdigest()]

    def send(self, to: "Phone", payload: bytes, urgent: bool = False, file: bytes | None = None) -> None:
        bundle = {
            "to": [to.name],
            "path": written(payload),
            "urgent": urgent,
            "attach": [written(file)] if file else [],
        }
        print(json.dumps(bundle), file=self._process.stdin, flush=True)


def written(content: bytes) -> str:
    path = Path(hashlib.sha256(content).hexdigest())
    path.write_bytes(content)
    return str(path)


def queue_positions(sender: Device, to: str, scene: str) -> None:
    if scene == "mixed":
        sender.send([to], b"leaving camp", timedelta(days=1))
    valid_for, key = (timedelta(days=1), "position") if scene == "latest" else (timedelta(seconds=5), None)
    for _ in range(POSITIONS):
        sender.send([to], os.urandom(50), valid_for, latest=key)
    time.sleep(10)


def play_sos(scene: str, name: str, link: list[str]) -> str:
    desk = Phone(name, None)
    desk.await_caught_up()
    sender, sos = Phone(f"{name}-hq", link), os.urandom(100)
    sender.await_started()
    began = time.monotonic()
    sender.send(desk, sos, urgent=True)
    came, _ = wait([desk.arrival(sos)], 3 * PATIENCE.seconds)
    sender.close()
    desk.close()
    return f"{scene:8} {came.pop().result()[0] - began:.1f} s" if came else f"{scene:8} THE SOS HAS NOT COME"


def prepare(scene: str, name: str) -> None:
    enrol(name).close()
    sender = enrol(f"{name}-hq", name)
    if scene in SOS_SCENES:
        queue_positions(sender, name, scene)
    sender.close()
    senders, count, size = OTHER_MAIL.get(scene, (0, 0, 0))
    for number in range(senders):
        other = enrol(f"{name}-other-{number}", name)
        bundles = [Outgoing(to=[name], payload=os.urandom(size), valid_for=timedelta(days=1)) for _ in range(count)]
        [last] = other.wait_accepted(other.send_all(bundles)[-1].id, PATIENCE)
        assert last.state == State.ACCEPTED
        other.close()


def play(scene: str, name: str, options: argparse.Namespace) -> str:
    link = ["--kbit-s", str(options.kbit_s), "--round-trip-ms", str(options.round_trip_ms)]
    if scene in SOS_SCENES:
        return play_sos(scene, name, link)
    hq = Phone(f"{name}-hq", link if scene == "upload" else None)
    hq.await_caught_up()
    phone = Phone(name, None if scene == "upload" else link)
    # It outlasts the orders.
    file_s, file, began = (options.orders + 2) * ORDERS_APART_S, None, time.monotonic()
    if scene not in OTHER_MAIL:
        phone.await_caught_up()
        content = os.urandom(options.kbit_s * 125 * file_s)
        file, began = phone.arrival(content), time.monotonic()
        hq.send(phone, b"the map", file=content)
    orders = {}
    for _ in range(options.orders):
        time.sleep(random.uniform(0.5, 1.5) * ORDERS_APART_S)
        order = os.urandom(1_000)
        orders[phone.arrival(order)] = time.monotonic()
        hq.send(phone, order, urgent=not options.ordinary)
    came, late = wait(orders, PATIENCE.seconds)
    assert all(order.result()[1] != options.ordinary for order in came)
    waits = [f"{seconds:.1f}" for seconds in sorted(order.result()[0] - orders[order] for order in came)]
    line = f"{scene:8} {' '.join(waits + [f'>{PATIENCE.seconds}'] * len(late))} s"
    if file and not wait([file], file_s).done:
        line += "; THE FILE HAS NOT COME"
    elif file:
        seconds = file.result()[0] - began
        orders_s = options.orders * 8 / options.kbit_s
        line += (
            f"; the file took {seconds:.0f} s, and with the orders had {(file_s + orders_s) / seconds:.0%} of the link"
        )
    hq.close()
    phone.close()
    return line


def main() -> None:
    parser = argparse.ArgumentParser("bench/urgent/run", None, __doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--scenes", nargs="+", choices=SCENES, default=SCENES)
    parser.add_argument("--kbit-s", type=int, default=50, help="IP headers included; 50 by default")
    parser.add_argument("--round-trip-ms", type=int, default=500, help="500 by default")
    parser.add_argument("--orders", type=int, default=12, help="in each run; 12 by default")
    parser.add_argument("--runs", type=int, default=3, help="side by side, each on its own link; 3 by default")
    parser.add_argument("--ordinary", action="store_true", help="the orders are not urgent")
    options = parser.parse_args()
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as scratch:
        os.chdir(scratch)
        os.environ["POSTERN_ADMIN"] = f"{scratch}/cluster/admin.toml"
        cluster = subprocess.Popen(["postern", "dev", "--dir", "cluster"], stdout=subprocess.DEVNULL)
        while not Path(os.environ["POSTERN_ADMIN"]).exists():
            assert cluster.poll() is None, "the cluster has not started"
            time.sleep(0.2)
        runs = [(scene, f"{scene}-{run}") for scene in options.scenes for run in range(options.runs)]
        with ThreadPoolExecutor(len(runs)) as pool:
            list(pool.map(lambda run: prepare(*run), runs))
            for line in pool.map(lambda run: play(*run, options), runs):
                print(line)
        cluster.terminate()
        cluster.wait()


if __name__ == "__main__":
    main()
