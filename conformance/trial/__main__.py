import argparse
import base64
import gc
import json
import os
import sys
import threading
import time
import traceback
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

from . import load, operator
from .checks import Facts
from .common import TOKEN, Line, must, note, parsed, record, spawn
from .nodes import Nodes
from .plants import PLANTS
from .users import MARKER, Gateway, Phone

SECONDS = 330
MARKERS = [MARKER, base64.b64encode(MARKER), MARKER.hex().encode(), load.MARKER]


def play(dice: Random) -> None:
    nodes = Nodes()
    phones = [Phone(f"phone{n}", dice, wss=n % 2 == 0) for n in range(8)]
    fates = [
        (Phone(f"{how}{n}", dice, wss=n % 2 == 0), how, n % 4 < 2)
        for how, count in {"device": 20, "edge": 4, "suspend": 8, "leave": 8}.items()
        for n in range(count)
    ]
    everyone = phones + [phone for phone, _, _ in fates]
    names = [phone.name for phone in everyone]
    gateways = [
        Gateway("desk", dice, 7470, [*names, "post"], failover=True),
        Gateway("post", dice, 7471, [*names, "desk"], failover=False),
    ]
    must("mission", "set", "field", "--talk", "leads")
    must("operator", "add", "viewer", "--role", "viewer", "--out", "viewer.toml")
    Path("tokens").write_text(f"{TOKEN}\n")
    Path("admin-tokens").write_text(f"{TOKEN}\n{operator.VIEWER} viewer.toml\n")
    spawn("admin-api.log", "admin-api", "--listen", f"127.0.0.1:{operator.PORT}", "--token-file", "admin-tokens")
    for gateway in gateways:
        must(*gateway.home, "recv")
    fleet = load.start(dice, SECONDS)
    while "phase load" not in Path("fleet.log").read_text() and fleet.poll() is None:
        time.sleep(0.2)
    for gateway in gateways:
        gateway.start()
    over = threading.Event()

    def repeat(step: Callable[[], object]) -> None:
        while not over.is_set():
            try:
                step()
            except Exception:
                note("surprise", what=traceback.format_exc(limit=-1))
                traceback.print_exc()
                return

    def follow(phone: Phone) -> None:
        time.sleep(5 if phone.collect(timeout=6, follow=True) == 1 else 0.1)

    with ThreadPoolExecutor(100) as pool:
        steps: list[Callable[[], object]] = [*(it.step for it in phones), *(it.step for it in gateways)]
        steps += [partial(follow, phone) for phone, _, sleeps in fates if not sleeps]
        pool.map(repeat, [*steps, partial(operator.try_without_the_right, "phone0")])
        cuts = [
            pool.submit(operator.cut_off, it, how, dice.uniform(20, SECONDS - 30), sleeps) for it, how, sleeps in fates
        ]
        try:
            deadline, titles = time.monotonic() + SECONDS - 10, list(nodes.stories(dice))
            dice.shuffle(titles)
            time.sleep(8)
            while titles or time.monotonic() < deadline:
                stories = nodes.stories(dice)
                title = titles.pop() if titles else dice.choice(list(stories))
                print(time.strftime("%T"), title)
                note("story", title=title)
                stories[title]()
                nodes.await_repair()
        finally:
            over.set()
    nodes.search(MARKERS)
    # Outboxes empty in the first round, inboxes in the second, and outcomes come in the third.
    with ThreadPoolExecutor(8) as pool:
        for _ in range(3):
            list(pool.map(Gateway.finish, gateways))
            list(pool.map(lambda phone: phone.collect(timeout=30), everyone))
    operator.read_back([number for cut in cuts if (number := cut.result())])
    # Its own verdict is of no use: it sees neither the faults, nor what its orders' other recipients get.
    fleet.wait()
    nodes.search(MARKERS)
    # The search itself must find what is planted in a relay's folder.
    searched, planted = len(record), Path("net/relay-north-0/planted")
    planted.write_bytes(dice.randbytes(999) + MARKER)
    nodes.search([MARKER])
    planted.unlink()
    record[searched:] = [line | {"ev": "searched_plant"} for line in record[searched:] if line.get("found")]


def share_orders(own: list[Line], fleets: list[Line]) -> None:
    """Orders to the whole fleet also go to the commands and gateways. This moves those copies to their record."""
    names = {line["device"] for line in own if "device" in line}
    for line in fleets:
        if isinstance(to := line.get("to"), list) and not names.isdisjoint(to):
            own.append(line | {"to": sorted(names.intersection(to))})
            line["to"] = sorted(set(to) - names)
    own += [line for line in fleets if line["ev"] == "told" and line["to"] in names]
    fleets[:] = [line for line in fleets if line["ev"] != "told" or line["to"] not in names]


def judge(own: list[Line], fleets: list[Line]) -> bool:
    facts, loads, passes = Facts(own), Facts(fleets + [it for it in own if it["ev"] in ("stale", "listed")]), True
    print("Commands and HTTP:", dict(Counter(line["ev"] for line in own)))
    print("Of those, over wss:", dict(Counter(line["ev"] for line in own if line.get("wss"))))
    print("Fleet:", dict(Counter(line["ev"] for line in fleets)))
    print("| check | cases: commands and HTTP | cases: fleet | broken | plants caught |")
    for check, plants in PLANTS.items():
        cases, more = list(check(facts)), list(check(loads))
        broken = [evidence for holds, evidence in cases + more if not holds]
        before = sum(not holds for holds, _ in cases)
        caught = sum(sum(not holds for holds, _ in check(Facts(plant(facts)))) > before for plant in plants)
        print(f"| `{check.__name__}` | {len(cases):,} | {len(more):,} | {len(broken)} | {caught} of {len(plants)} |")
        for evidence in broken[:4]:
            print("   ", str(evidence)[:700])
        passes &= bool(cases) and not broken and caught == len(plants)
    return passes


parser = argparse.ArgumentParser(prog="trial", description="Plays a trial, or judges the folder's record again.")
parser.add_argument("folder", type=Path)
parser.add_argument("--seed", type=int, help="plays one. Leave that to try-release, which gives it namespaces")
arguments = parser.parse_args()
os.umask(0o077)
(arguments.folder / "memory").mkdir(parents=True, exist_ok=True)
os.chdir(arguments.folder)
os.environ.update(POSTERN_ADMIN="net/admin.toml", RUNTIME_DIRECTORY=str(Path("memory").resolve()))
if arguments.seed is not None:
    try:
        play(Random(arguments.seed))
    finally:
        Path("record.jsonl").write_text("".join(f"{json.dumps(line)}\n" for line in record))
gc.disable()
history = [line for path in Path("fleet/history").iterdir() for line in parsed(path.read_text())]
own = parsed(Path("record.jsonl").read_text())
share_orders(own, history)
sys.exit(not judge(own, history))
