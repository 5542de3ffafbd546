"""Checks a history that lies on many machines. Each driver splits its own, and checks some parts of everyone's."""

import shutil
import sys
import tarfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from layout import HERE, HISTORY, HISTORY_PORT, HOSTS, LOGS, NODE, WORK, ZONES, Host, hosts, run, start

OFFERED, SPLIT, GATHERED = WORK / "offered", WORK / "split", WORK / "gathered"
CONFORMANCE = Path(__file__).resolve().parents[2] / "conformance"


def offer(parts_each: int) -> None:
    OFFERED.mkdir()
    if HERE.role == "driver":
        run("postern-fleet", "split", HISTORY, "--parts", parts_each * len(hosts("driver")), "--into", SPLIT)
        for part in list(SPLIT.iterdir()):
            run("tar", "-cf", OFFERED / part.name, "-C", part, ".")
            shutil.rmtree(part)
    else:
        run("postern-fleet", "search", NODE, "--into", LOGS / "search.jsonl")
        lines = [file.name for file in LOGS.iterdir() if file.suffix in (".jsonl", ".extra")]
        run("tar", "-cf", OFFERED / "all", "-C", LOGS, *lines)
    start("offer", sys.executable, "-m", "http.server", HISTORY_PORT, "--directory", OFFERED)


def gather(parts_each: int) -> None:
    first = hosts("driver").index(HERE) * parts_each
    here = HOSTS.index(HERE)

    def fetch_from(host: Host) -> None:
        for part in range(first, first + parts_each):
            name = part if host.role == "driver" else "all"
            fetch(f"http://{host.name}:{HISTORY_PORT}/{name}", GATHERED / str(part) / host.name)

    with ThreadPoolExecutor(12) as pool:
        list(pool.map(fetch_from, HOSTS[here:] + HOSTS[:here]))


def fetch(address: str, into: Path) -> None:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    while True:
        # A host listens only once its parts are ready.
        with suppress(urllib.error.URLError), direct.open(address) as page:
            with tarfile.open(fileobj=page, mode="r|", bufsize=1 << 16) as archive:
                archive.extractall(into, filter="data")
            return
        time.sleep(1)


def check(side_by_side: int) -> None:
    """The second checker takes 1.2 GB and 40 s for each million lines."""
    parts = sorted(GATHERED.iterdir())
    for part in parts:
        judge(part, "postern-fleet", "check", "--clock-error", "5ms", "--transit", "70ms")
    if not side_by_side:
        return
    second = "env", f"PYTHONPATH={CONFORMANCE}", sys.executable, "-m", "checker"
    with ThreadPoolExecutor(side_by_side) as pool:
        list(pool.map(lambda part: judge(part, *second, "--relays-per-zone", len(hosts("relay", ZONES[0]))), parts))


def judge(part: Path, *checker: object) -> None:
    verdict = run(*checker, part, check=False)
    print(f"part {part.name}\n{verdict or 'BROKEN: the checker said nothing'}", flush=True)
