import argparse
import gc
import json
import os
import sys
from collections import Counter
from pathlib import Path
from random import Random

from . import field, office, plants
from .checks import Check, Facts
from .common import Line, parsed, record

PLAYS = {"field": (field.play, plants.FIELD), "office": (office.play, plants.OFFICE)}


def share_orders(own: list[Line], fleets: list[Line]) -> None:
    """Orders to the whole fleet also go to the commands and gateways. This moves those copies to their record."""
    names = {line["device"] for line in own if "device" in line}
    for line in fleets:
        if isinstance(to := line.get("to"), list) and not names.isdisjoint(to):
            own.append(line | {"to": sorted(names.intersection(to))})
            line["to"] = sorted(set(to) - names)
    own += [line for line in fleets if line["ev"] == "told" and line["to"] in names]
    fleets[:] = [line for line in fleets if line["ev"] != "told" or line["to"] not in names]


def judge(own: list[Line], fleets: list[Line], checks: dict[Check, list[plants.Plant]]) -> bool:
    facts, loads, passes = Facts(own), Facts(fleets + [it for it in own if it["ev"] in ("stale", "listed")]), True
    print("Commands and HTTP:", dict(Counter(line["ev"] for line in own)))
    print("Of those, over wss:", dict(Counter(line["ev"] for line in own if line.get("wss"))))
    print("Fleet:", dict(Counter(line["ev"] for line in fleets)))
    print("| check | cases: commands and HTTP | cases: fleet | broken | plants caught |")
    for check, lies in checks.items():
        cases, more = list(check(facts)), list(check(loads))
        broken = [evidence for holds, evidence in cases + more if not holds]
        before = sum(not holds for holds, _ in cases)
        caught = sum(sum(not holds for holds, _ in check(Facts(plant(facts)))) > before for plant in lies)
        print(f"| `{check.__name__}` | {len(cases):,} | {len(more):,} | {len(broken)} | {caught} of {len(lies)} |")
        for evidence in broken[:4]:
            print("   ", str(evidence)[:700])
        passes &= bool(cases) and not broken and caught == len(lies)
    return passes


parser = argparse.ArgumentParser(prog="trial", description="Plays a trial, or judges the folder's record again.")
parser.add_argument("play", choices=PLAYS)
parser.add_argument("folder", type=Path)
parser.add_argument("--seed", type=int, help="plays one. Leave that to try-release, which gives it namespaces")
arguments = parser.parse_args()
play, checks = PLAYS[arguments.play]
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
sys.exit(not judge(own, history, checks))
