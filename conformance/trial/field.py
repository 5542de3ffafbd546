"""Two gateways command phones, of which an operator cuts many off, while whole zones fail."""

import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

from . import load, operator
from .common import TOKEN, must, spawn
from .nodes import Nodes
from .stage import SECONDS, Step, collect_all, search_disks, under_faults
from .users import Gateway, Phone


def follow(phone: Phone) -> None:
    time.sleep(5 if phone.collect(timeout=6, follow=True) == 1 else 0.1)


def play(dice: Random) -> None:
    nodes = Nodes(dice)
    phones = [Phone(f"phone{n}", dice, wss=n % 2 == 0) for n in range(8)]
    fates = [
        (Phone(f"{how}{n}", dice, wss=n % 2 == 0), how, n % 4 < 2)
        for how, count in {"device": 20, "edge": 4, "suspend": 8, "leave": 8}.items()
        for n in range(count)
    ]
    everyone = phones + [phone for phone, _, _ in fates]
    names = [phone.name for phone in everyone]
    gateways = [
        Gateway("desk", dice, 7470, [*names, "post"], failover=True, consumers=["map", "archive"]),
        Gateway("post", dice, 7471, [*names, "desk"], failover=False),
    ]
    must("mission", "set", "field", "--talk", "leads")
    must("operator", "add", "viewer", "--role", "viewer", "--out", "viewer.toml")
    Path("tokens").write_text(f"{TOKEN}\n")
    Path("admin-tokens").write_text(f"{TOKEN}\n{operator.VIEWER} viewer.toml\n")
    spawn("admin-api.log", "admin-api", "--listen", f"127.0.0.1:{operator.PORT}", "--token-file", "admin-tokens")
    for gateway in gateways:
        must(*gateway.home, "recv")
    fleet = load.start(dice, SECONDS, alerts=True)
    for gateway in gateways:
        gateway.start()

    steps: list[Step] = [partial(it.step, [["desk"], ["post"], ["desk", "post"]]) for it in phones]
    steps += [it.step for it in gateways] + [partial(follow, phone) for phone, _, sleeps in fates if not sleeps]
    with ThreadPoolExecutor(len(fates)) as pool:
        cuts = [
            pool.submit(operator.cut_off, it, how, dice.uniform(20, SECONDS - 30), sleeps) for it, how, sleeps in fates
        ]
        under_faults(nodes, dice, nodes.stories, [*steps, partial(operator.try_without_the_right, "phone0")])
    collect_all(gateways, everyone)
    operator.read_back([number for cut in cuts if (number := cut.result())])
    # Its own verdict is of no use: it sees neither the faults, nor what its orders' other recipients get.
    fleet.wait()
    search_disks(nodes, dice)
