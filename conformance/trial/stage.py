"""What both plays do: users go about their work while faults come, and all mail is collected at the end."""

import base64
import threading
import time
import traceback
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from . import load
from .common import note, record
from .nodes import Nodes, Stories
from .users import MARKER, Gateway, Phone

SECONDS = 330
MARKERS = [MARKER, base64.b64encode(MARKER), MARKER.hex().encode(), load.MARKER]
Step = Callable[[], object]


def under_faults(nodes: Nodes, dice: Random, stories: Callable[[], Stories], steps: Sequence[Step]) -> None:
    """Repeats each step in a thread of its own. Every story is played, and some again if time is left."""
    over = threading.Event()

    def repeat(step: Step) -> None:
        while not over.is_set():
            try:
                step()
            except Exception:
                note("surprise", what=traceback.format_exc(limit=-1))
                traceback.print_exc()
                return

    with ThreadPoolExecutor(len(steps)) as pool:
        pool.map(repeat, steps)
        try:
            deadline, titles = time.monotonic() + SECONDS - 10, list(stories())
            dice.shuffle(titles)
            time.sleep(8)
            while titles or time.monotonic() < deadline:
                drawn = stories()
                title = titles.pop() if titles else dice.choice(list(drawn))
                print(time.strftime("%T"), title)
                note("story", title=title)
                drawn[title]()
                nodes.await_repair()
        finally:
            over.set()
    nodes.search(MARKERS)


def collect_all(gateways: Sequence[Gateway], phones: Sequence[Phone]) -> None:
    """Outboxes empty in the first round, inboxes in the second, and outcomes come in the third."""
    with ThreadPoolExecutor(8) as pool:
        for _ in range(3):
            list(pool.map(Gateway.finish, gateways))
            list(pool.map(lambda phone: phone.collect(timeout=30), phones))


def search_disks(nodes: Nodes, dice: Random) -> None:
    nodes.search(MARKERS)
    # The search itself must find what is planted in a relay's folder.
    searched, planted = len(record), Path("net/relay-north-0/planted")
    planted.write_bytes(dice.randbytes(999) + MARKER)
    nodes.search([MARKER])
    planted.unlink()
    record[searched:] = [line | {"ev": "searched_plant"} for line in record[searched:] if line.get("found")]
