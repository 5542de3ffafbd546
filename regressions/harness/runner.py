"""A pytest plugin that plays scenes side by side, each in a process and namespaces of its own.

The scenes are collected once, and the process is forked for each. So a scene shares no port, interface, mount,
thread or child with another, and leaves none behind. See journal/quick-tests.md.
"""

import collections
import gc
import os
import pickle
import tempfile
import time
import traceback
from dataclasses import dataclass
from pathlib import Path
from typing import IO, NoReturn

import pytest
from _pytest.runner import runtestprotocol

from .namespaces import isolate
from .pace import Pace, slowest_first

REPORTS = pytest.StashKey[list[pytest.TestReport]]()


@dataclass
class Running:
    item: pytest.Item
    reports: IO[bytes]
    began: float


def pytest_addoption(parser: pytest.Parser) -> None:
    group = parser.getgroup("scenes")
    # The public method reserves lower-case letters. This one is the usual name for the option.
    group._addoption("-n", dest="at_once", default="1", help="how many scenes to play at once, or `auto`")
    group.addoption("--times", type=Path, help="write each scene's seconds and CPU seconds there, the slowest first")


def pytest_runtestloop(session: pytest.Session) -> bool:
    config = session.config
    if session.testsfailed:
        raise session.Interrupted("some scenes could not be collected")
    if config.option.collectonly:
        return True
    pace, waiting = Pace(config.option.at_once), collections.deque[pytest.Item]()
    for item in slowest_first(session.items):
        if item.get_closest_marker("skip"):
            publish(item, runtestprotocol(item, log=False))
        else:
            waiting.append(item)
    running: dict[int, Running] = {}
    times: list[tuple[float, float, str]] = []
    # Or else each child's collector would copy all of the parent's memory.
    gc.freeze()
    while running or (waiting and not session.shouldfail):
        if waiting and not session.shouldfail and pace.has_room(len(running)):
            scene = Running(waiting.popleft(), tempfile.TemporaryFile(), time.monotonic())  # noqa: SIM115
            running[os.fork() or play(scene)] = scene
        pid, status, usage = os.wait4(-1, os.WNOHANG) if running else (0, 0, None)
        if usage and pid in running:
            scene = running.pop(pid)
            times.append((time.monotonic() - scene.began, usage.ru_utime + usage.ru_stime, scene.item.nodeid))
            publish(scene.item, reports_of(scene, status))
        else:
            time.sleep(0.02)
    if file := config.option.times:
        file.write_text("".join(f"{wall:.0f} {cpu:.1f} {name}\n" for wall, cpu, name in sorted(times, reverse=True)))
    return True


def pytest_runtest_protocol(item: pytest.Item) -> bool:
    """Runs in the scene's process, inside the other plugins' wrappers, such as the timeout."""
    item.stash[REPORTS] = runtestprotocol(item, log=False)
    return True


def play(scene: Running) -> NoReturn:
    config = scene.item.config
    try:
        isolate()
        # The files that capture the output are shared with the parent until then.
        capture = config.pluginmanager.getplugin("capturemanager")
        capture.stop_global_capturing()
        capture.start_global_capturing()
        config.hook.pytest_runtest_protocol(item=scene.item, nextitem=None)
        serialize = config.hook.pytest_report_to_serializable
        pickle.dump([serialize(config=config, report=it) for it in scene.item.stash[REPORTS]], scene.reports)
        scene.reports.flush()
        os._exit(0)
    except BaseException:
        scene.reports.seek(0)
        scene.reports.write(traceback.format_exc().encode())
        scene.reports.flush()
    finally:
        os._exit(1)


def reports_of(scene: Running, status: int) -> list[pytest.TestReport]:
    item = scene.item
    with scene.reports as file:
        file.seek(0)
        if status == 0:
            restore = item.config.hook.pytest_report_from_serializable
            return [restore(config=item.config, data=it) for it in pickle.load(file)]
        reason = f"its process exited with {os.waitstatus_to_exitcode(status)}\n{file.read().decode(errors='replace')}"
    return [pytest.TestReport(item.nodeid, item.location, {}, "failed", reason, "call")]


def publish(item: pytest.Item, reports: list[pytest.TestReport]) -> None:
    item.ihook.pytest_runtest_logstart(nodeid=item.nodeid, location=item.location)
    for report in reports:
        item.ihook.pytest_runtest_logreport(report=report)
    item.ihook.pytest_runtest_logfinish(nodeid=item.nodeid, location=item.location)
