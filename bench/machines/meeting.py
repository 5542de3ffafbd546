"""Keeps all machines in step."""

import socket
import time
from contextlib import suppress
from functools import cache

from layout import CONDUCTOR, HERE, HOSTS, STEP_PORT

NOTICE_SECONDS = 0.15


def meet() -> float:
    """Returns the same time on every machine, at that time, once all have called it."""
    together = release_the_others() if HERE == CONDUCTOR else await_release()
    sleep_until(together)
    return together


def sleep_until(moment: float) -> None:
    time.sleep(max(0, moment - time.time()))


@cache
def door() -> socket.socket:
    return socket.create_server(("0.0.0.0", STEP_PORT), backlog=len(HOSTS))


def release_the_others() -> float:
    waiting = [door().accept()[0] for _ in HOSTS[1:]]
    together = time.time() + NOTICE_SECONDS
    for link in waiting:
        with link:
            link.sendall(b"%f" % together)
    return together


def await_release() -> float:
    while True:
        with suppress(ConnectionRefusedError), socket.create_connection((CONDUCTOR.name, STEP_PORT)) as link:
            return float(link.recv(64))
        time.sleep(0.2)
