"""For benchmarks that write a workload, and have `postern-fleet` play and check it with the zones apart."""

import argparse
import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]
ROUND_TRIPS = "40ms", "80ms", "120ms"
WAITS = "driver_lag", "accept", "live_delivery", "reconnect"
Json = dict[str, Any]


def parser(description: str | None) -> argparse.ArgumentParser:
    options = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    options.add_argument("--seed", type=int, default=1)
    options.add_argument(
        "--programs", type=Path, metavar="DIR", help="has postern and postern-fleet; else they are built"
    )
    options.add_argument(
        "--postern", type=Path, metavar="FILE", help="the nodes' program, such as an earlier release's"
    )
    options.add_argument("--report", type=Path, metavar="FILE", help="keeps the run's report.json here")
    return options


def fleet(options: argparse.Namespace) -> Path:
    if not options.programs:
        build = "cargo", "build", "--release", "-p", "postern", "-p", "postern-fleet", "--bins"
        subprocess.run(build, cwd=ROOT, check=True)
        options.programs = ROOT / os.environ.get("CARGO_TARGET_DIR", "target") / "release"
    return Path(options.programs, "postern-fleet").resolve()


def play(
    options: argparse.Namespace, write: Callable[[Path], None], *further: str, round_trips: Sequence[str] = ROUND_TRIPS
) -> Json:
    """Returns the report. The files of a run that has failed are kept."""
    folder = Path(tempfile.mkdtemp(prefix="postern-bench-"))
    work, out = folder / "work", folder / "out"
    write(work)
    nodes = ("--postern", options.postern.resolve()) if options.postern else ()
    apart = ("--round-trips", *round_trips) if round_trips else ()
    command = fleet(options), "run", work, "--out", out, *apart, *nodes, *further
    has_failed = subprocess.run(command, check=False).returncode != 0
    if has_failed:
        print(f"The run failed. Its history, logs and data are in {folder}.", file=sys.stderr)
    if not (out / "report.json").exists():
        sys.exit(1)
    report: Json = json.loads((out / "report.json").read_text())
    if options.report:
        shutil.copy(out / "report.json", options.report)
    if not has_failed:
        shutil.rmtree(folder)
    return report


def phase(report: Json, name: str) -> Json:
    return next(it for it in report["phases"] if it["name"] == name)


def conclude(report: Json, name: str, *figures: str) -> None:
    """Prints the verdict, these figures and the waits of that phase, and exits with 1 unless the history has passed."""
    measured = phase(report, name)
    slowest = sorted(measured["tail"]["by_relay"].items(), key=lambda row: -row[1])[:3]
    print(f"\n{report['workload']}, seed {report['seed']}: {'every promise held' if report['passed'] else 'FAILED'}")
    print(f"{len(report['warnings'])} warnings, {measured['reconnects_unfinished']} reconnects unfinished")
    print("the slowest reconnects' mean wait by relay:", ", ".join(f"{relay} {ms:.0f} ms" for relay, ms in slowest))
    for line in figures:
        print(line)
    for wait in WAITS:
        p50, p99, longest = (measured[wait][key] for key in ("p50_ms", "p99_ms", "max_ms"))
        print(f"{wait.replace('_', ' ')}: p50 {p50:.0f} ms, p99 {p99:.0f} ms, longest {longest:.0f} ms")
    sys.exit(0 if report["passed"] else 1)
