import contextlib
import os
import shutil
import tempfile
from pathlib import Path

import pytest

from harness.command import CURRENT, released
from harness.deployment import ZONES
from harness.network import Network
from harness.samples import SAMPLES, pack, unpack


def pytest_addoption(parser):
    parser.addoption("--controls", action="store_true", help="also play each scene with its trigger left out")
    parser.addoption("--heavy", action="store_true", help="also play the scenes that take minutes or gigabytes")
    parser.addoption("--write-samples", action="store_true", help="only write the samples that are missing")
    parser.addoption(
        "--bug", action="append", default=[], help="only the scenes of this bug or kind, such as phone-3 or phone"
    )


def pytest_ignore_collect(collection_path, config):
    """With `--bug`, the files that do not name it are not even imported."""
    if (wanted := config.getoption("bug")) and collection_path.match("test_*.py"):
        source = collection_path.read_text()
        return not any(f'"{it}' in source for it in wanted) or None
    return None


def pytest_generate_tests(metafunc):
    if "control" in metafunc.fixturenames:
        ways = {"trigger": False, "control": True} if metafunc.config.getoption("controls") else {"trigger": False}
        metafunc.parametrize("control", ways.values(), ids=ways)


def pytest_collection_modifyitems(config, items):
    wanted, kept = set(config.getoption("bug")), []
    for item in items:
        ids = [mark.args[0] for mark in item.iter_markers() if mark.name in ("bug", "open_bug")]
        if wanted and not wanted & {*ids, *(it.rpartition("-")[0] for it in ids)}:
            continue
        if config.getoption("write_samples") and "left_by" not in item.fixturenames:
            continue
        kept.append(item)
        if item.get_closest_marker("heavy") and not config.getoption("heavy"):
            item.add_marker(pytest.mark.skip(reason="heavy"))
        is_control = hasattr(item, "callspec") and item.callspec.params.get("control")
        if (mark := item.get_closest_marker("open_bug")) and not is_control:
            # Only its own assertion counts, so a broken set-up fails the run. So does a pass, unless the bug is a race.
            is_race = mark.kwargs.get("race", False)
            item.add_marker(pytest.mark.xfail(reason=mark.args[0], raises=AssertionError, strict=not is_race))
    items[:] = kept


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport(item, call):
    report = yield
    if report.failed and call.when == "call":
        for log in sorted(item.funcargs["tmp_path"].glob("*.log")):
            report.sections.append((log.name, "\n".join(log.read_text(errors="replace").splitlines()[-12:])))
    return report


@pytest.fixture
def tmp_path():
    """pytest's own numbers its folders, which scenes that start together would race for."""
    return Path(tempfile.mkdtemp(prefix="scene-", dir=os.environ["POSTERN_SCRATCH"]))


@pytest.fixture
def deploy(tmp_path):
    """Sets a network up. Without `start`, only its authority's folders are made, and without `init` nothing."""
    with contextlib.ExitStack() as networks:
        networks.callback(shutil.rmtree, tmp_path)

        def deploy(program=CURRENT, partitions=None, per_zone=1, disks=None, start=True, init=True):
            net = networks.enter_context(contextlib.closing(Network(tmp_path, program)))
            if init:
                net.init(partitions)
            if init and start:
                net.found()
                net.first_relays([f"{zone}-{index}" for zone in ZONES for index in range(per_zone)], disks)
            return net

        yield deploy


@pytest.fixture
def net(deploy):
    return deploy()


@pytest.fixture
def left_by(deploy, request):
    """Gives a stopped network, as a release left it after `history(net, *ways)`, and what `history` returned.

    That is played only once, by tools/write-samples, and kept under the names of the history and its ways.
    So delete the sample of a history that you change. The network's nodes start on the present programs.
    """

    def left_by(release, history, *ways, **options):
        archive = SAMPLES / release / ("-".join(map(str, [history.__name__, *ways])) + ".tar.xz")
        if request.config.getoption("write_samples"):
            if not archive.exists():
                net = deploy(released(release), **{"partitions": 8, **options})
                pack(net, archive, history(net, *ways))
            pytest.skip("its sample is written")
        net = deploy(init=False)
        return net, unpack(net, archive)

    return left_by
