import argparse
import random
import shutil
import sys
import tempfile
import traceback
from collections import Counter
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from checker.promises import CHECKS
from checker.verdict import Verdict

from . import fleet, incident
from .storms import STORMS
from .workload import Storm

INCIDENT_S = 100


def plan(seed: int, chosen: list[Storm]) -> dict[str, Callable[[Path], Verdict]]:
    """Every storm twice, once with one relay a zone and once with more, and two incidents."""
    draw = random.Random(seed)
    runs: dict[str, Callable[[Path], Verdict]] = {}
    for i, relays_per_zone in enumerate([1, draw.choice([2, 3])]):
        storms = draw.sample(chosen, len(chosen))
        runs[f"incident-{i}"] = partial(incident.play, seed=draw.getrandbits(31), seconds=INCIDENT_S)
        for half in range(2):
            runs[f"storms-{relays_per_zone}-{half}"] = partial(
                fleet.play, seed=draw.getrandbits(31), storms=storms[half::2], relays_per_zone=relays_per_zone
            )
    return runs


def main() -> int:
    parser = argparse.ArgumentParser(prog="repeat", description="Checks the promises while nodes fail under load.")
    parser.add_argument("--seed", type=int, default=random.getrandbits(31), help="default: a fresh one")
    parser.add_argument(
        "--jobs", type=int, default=3, help="clusters at a time, each of about 1 core and 0.5 GB of disk"
    )
    parser.add_argument("--only", default="", help="play only the runs whose name has this in it")
    storms = {storm.__name__: storm for storm in STORMS}
    parser.add_argument("--storms", nargs="+", choices=storms, default=storms, metavar="NAME", help="default: all")
    arguments = parser.parse_args()
    planned = plan(arguments.seed, [storms[name] for name in arguments.storms])
    if not (runs := {name: run for name, run in planned.items() if arguments.only in name}):
        parser.error(f"this seed's runs are {', '.join(planned)}")
    folder = Path(tempfile.mkdtemp(prefix="postern-repeat-"))
    print(f"seed {arguments.seed}, in {folder}", flush=True)

    failed, judged = False, Counter[str]()
    with ProcessPoolExecutor(arguments.jobs) as pool:
        for name, future in {name: pool.submit(run, folder / name) for name, run in runs.items()}.items():
            if error := future.exception():
                print(f"{name} did not finish:", *traceback.format_exception(error), flush=True)
            else:
                print(f"{name}: {future.result()}", flush=True)
                judged.update(future.result().judged)
            if error or future.result().broken:
                failed = True
            else:
                shutil.rmtree(folder / name)
    # No workload can state a leaving, so only the simulator's histories try `missions`.
    if untried := [check for check in CHECKS if not judged[check] and check != "missions"]:
        print(f"nothing tried {', '.join(untried)}")
    if failed:
        print(f"FAILED: the workloads, histories and nodes' folders are in {folder}")
    else:
        folder.rmdir()
        print("no promise was broken")
    return int(failed or (bool(untried) and not arguments.only))


if __name__ == "__main__":
    sys.exit(main())
