"""Exports that have lost a column, or that list a person's earlier posts."""

import time

import pytest

from harness.command import need, utc

bug = pytest.mark.bug

HEAD, ANA = "Employee ID,Name,Department", "E200,Ana Silva,ridge"
STAYERS = ["E100,Base,ridge", "E101,Ben Okoro,ridge", "E102,Cy Tran,dam"]
LATER = utc(time.time() + 200 * 86400, "%Y-%m-%d")
# The column that is lost, with a stayer's and Ana's cell. The one that remains, with the stayers' cells and Ana's.
FILES = {
    "contract": (("Status", "Active", "Terminated"), ("Contract End Date", ["", "", LATER], "")),
    "bamboo": (("Status", "Active", "Inactive"), ("Employment Status", ["Full-Time"] * 3, "Full-Time")),
    "directory": (("accountEnabled", "True", "False"), ("Suspended", ["False"] * 3, "False")),
}


@bug("roster-16")
@pytest.mark.parametrize("kind", FILES)
def test_a_lost_status_column_brings_no_leaver_back(net, control, kind):
    (lost, stays, left), (kept, cells, own) = FILES[kind]
    net.enrol(HEAD, *STAYERS, ANA)
    net.op("mission", "set", "ridge", "--talk", "all")
    rows = [f"{row},{cell}" for row, cell in zip(STAYERS, cells, strict=True)]
    net.sync(f"{HEAD},{kept},{lost}", *(f"{row},{stays}" for row in rows), f"{ANA},{own},{left}")
    net.order("Base", "ridge", "first")
    need(not net.recv("Ana Silva").texts, "she has not left")
    damaged = [HEAD, *STAYERS, ANA] if control else [f"{HEAD},{kept}", *rows, f"{ANA},{own}"]
    code = net.sync(*damaged, must=False).code
    net.order("Base", "ridge", "orders")
    assert not (code == 0 and net.recv("Ana Silva").texts)


GONE, SEEN = (utc(time.time() - days * 86400, "%Y-%m-%d") for days in (9, 3))
OLD = f"{ANA},Active,2024-01-08"
PLAIN = ("Status,Effective Date", "Active,2024-01-08")
# Columns, a stayer's cells and Ana's rows: first the trigger, then the control.
HISTORIES = {
    "shared_date": (
        (
            "Status,Effective Date,Last Login",
            f"Active,2024-01-08,{SEEN}",
            f"{ANA},Terminated,{GONE},{SEEN}",
            f"{OLD},{SEEN}",
        ),
        (*PLAIN, f"{ANA},Terminated,{GONE}", OLD),
    ),
    "transfer": ((*PLAIN, OLD, f"E200,Ana Silva,dam,Terminated,{GONE}"), (*PLAIN, OLD, f"{ANA},Terminated,{GONE}")),
    "two_missions": (
        (*PLAIN, f"{ANA};dam,Active,2024-01-08", f"E200,Ana Silva,dam;ridge,Terminated,{GONE}"),
        (*PLAIN, f"{ANA};dam,Active,2024-01-08", f"{ANA};dam,Terminated,{GONE}"),
    ),
    "empty_end_date": (("EmpSt,End Date", "A,", f"{ANA},T,"), ("EmpSt", "A", f"{ANA},T")),
}


@bug("roster-3")
@pytest.mark.parametrize("kind", HISTORIES)
def test_a_leaver_does_not_stay_with_exit_0(net, control, kind):
    columns, cells, *own = HISTORIES[kind][control]
    net.enrol(HEAD, *STAYERS, ANA)
    net.op("mission", "set", "ridge", "--talk", "all")
    code = net.sync(f"{HEAD},{columns}", *(f"{row},{cells}" for row in STAYERS), *own, must=False).code
    net.order("Base", "ridge", "orders")
    assert not (code == 0 and net.recv("Ana Silva").texts)
