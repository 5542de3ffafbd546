"""A permission that is in doubt holds mail, and a default destroys none. See journal/doubt-holds-mail.md."""

import json

import pytest

from harness.command import need, released
from harness.missions import members, order_gets_to
from harness.servers import Server

HEAD = "device,mission,employee id,status"
STAFF = ("hq,ridge,E1,active", "ana,ridge,E2,active", "ben,ridge,E3,active")
# In so small a mission, one mover and one leaver end every edge.
ALL_MAY_END = ("--max-ended", "6")


def sync(net, *lines, options=()):
    return net.op("device", "sync", net.sheet("roster.csv", *lines), "--yes", *options, must=False)


def staffed(net):
    net.enrol(HEAD, *STAFF)
    net.op("mission", "set", "ridge", "--talk", "all")


def state(net, name):
    return net.op("device", "show", name).last["device"]["state"]


@pytest.mark.bug("permit-950")
@pytest.mark.parametrize("through", ["command", "api"])
def test_one_bad_cell_keeps_no_leaver_reading(net, control, through):
    staffed(net)
    rows = (HEAD, STAFF[0], f"ana,ridge,E2,{'active' if control else 'Seconded'}", "ben,ridge,E3,Terminated")
    if through == "api":
        is_refused = Server(net).call("/v1/roster/sync", {"csv": "\n".join(rows) + "\n"})[0] != 200
    else:
        is_refused = sync(net, *rows).code != 0
    need(is_refused != control, "the sync did not end as expected")
    assert not order_gets_to(net, "hq", "ridge", "ben")
    assert net.recv("ana").texts
    assert net.problems() == ([] if control else ["roster_refused", "mail_held"])
    assert sync(net, *rows, options=("--active", "Seconded")).code == 0
    assert net.problems() == [] and members(net, "ridge") == {"hq", "ana"}


@pytest.mark.bug("permit-951")
def test_a_namesakes_row_gives_a_leavers_phone_no_mission(net, control):
    """Control: the operator says that it is the same person."""
    net.enrol("name,department", "hq,ridge;harbour", "Ana Silva,ridge")
    net.op("mission", "set", "ridge", "harbour", "--talk", "all")
    options = ["--same-people"] if control else []
    told = sync(net, "name,department", "hq,ridge;harbour", "Ana Silva,harbour", options=options)
    assert order_gets_to(net, "hq", "harbour", "Ana Silva") == control
    assert (told.code, net.problems()) == ((0, []) if control else (1, ["roster_rows_kept_out"]))


@pytest.mark.bug("permit-952")
def test_a_spreadsheets_error_becomes_no_mission(net, control):
    staffed(net)
    told = sync(net, HEAD, *STAFF[:2], f"ben,{'ridge' if control else '#NV'},E3,active")
    assert order_gets_to(net, "hq", "ridge", "ben")
    assert control or "--new-mission '#NV'" in told.errors


@pytest.mark.bug("permit-955")
@pytest.mark.parametrize("route", ["revoke", "devices/ben/replace"])
def test_a_late_repeat_without_a_key_destroys_nothing(net, control, route):
    """Control: it has a key, and so is a second theft."""
    net.pair("ana", "ben")
    api, body = Server(net), {"devices": ["ben"]} if route == "revoke" else {"again": True}
    api.must(f"/v1/{route}", body)
    if route == "revoke":
        invite = net.op("device", "replace", "ben", "--yes").last["invite"]
    else:
        invite = net.op("device", "invite", "ben").last["invite"]
    net.dev("new", "join", invite)
    net.recv("ana")
    net.send("ana", "ben", "Hold the bridge")
    status, _ = api.call(f"/v1/{route}", body, {"Idempotency-Key": "second"} if control else {})
    assert net.dev("new", "recv", "--timeout", "3s", must=False).texts == []
    if control:
        assert status == 200 and state(net, "ben") in ("revoked", "invited")
        return
    assert (status, state(net, "ben"), net.problems()) == (409, "suspended", ["mail_held"])
    net.op("resume", "--device", "ben", "--yes")
    assert net.recv("new").texts == ["Hold the bridge"]


@pytest.mark.bug("permit-956")
def test_mission_set_ends_no_edge_unasked(net, control):
    """Control: every member leads, so the narrower rule ends nothing."""
    staffed(net)
    net.op("mission", "join", "ridge", *(["hq", "ana", "ben"] if control else ["hq"]), "--lead")
    told = net.op("mission", "set", "ridge", "--talk", "leads", must=False)
    assert told.code == (0 if control else 2)
    assert order_gets_to(net, "ana", "ridge", "ben")


@pytest.mark.bug("permit-214")
def test_a_script_gets_no_namesakes_invite(net):
    api, body = Server(net), {"name": "Ana Silva", "mission": "ridge"}
    first, second = ({"Idempotency-Key": it} for it in ("first", "second"))
    invite = api.must("/v1/devices", body, first)["invite"]
    for headers in ({}, second, second):
        status, answer = api.call("/v1/devices", body, headers)
        assert status == 409 and invite not in json.dumps(answer)
    told = net.op("device", "add", "Ana Silva", "--mission", "ridge", must=False)
    assert told.code == 1 and invite not in told.text + told.errors
    assert api.must("/v1/devices", body, first)["invite"] == invite
    assert net.op("device", "add", "Ana Silva", "--mission", "ridge", "--same-person").last["invite"] == invite


@pytest.mark.bug("permit-953")
def test_those_who_drop_one_of_two_missions_are_no_leavers(net):
    rows = [f"worker-{n},ridge;training,E{n},active" for n in range(20)]
    net.sync(HEAD, *rows)
    told = sync(net, HEAD, *(row.replace(";training", "") for row in rows))
    assert (told.code, told.last.get("leavers")) == (0, 0), told


@pytest.mark.bug("permit-954")
def test_a_disabled_persons_invite_does_not_join(net, control):
    net.sync(HEAD, *STAFF)
    invite = net.invites()["ben"]
    net.sync(HEAD, *STAFF[:2], f"ben,ridge,E3,{'active' if control else 'Disabled'}")
    told = net.dev("ben", "join", invite, must=False)
    assert (told.code == 0) == control
    assert control or "not on the roster" in told.errors
    net.sync(HEAD, *STAFF)
    net.dev("ben", "join", invite)


@pytest.mark.bug("permit-957")
def test_a_late_repeat_without_a_key_destroys_nothing_on_a_new_grant(net, control):
    """Control: it has a key, and so is meant for the new grant."""
    net.pair("ana", "ben")
    api, body = Server(net), {"edges": [{"from": "ana", "to": "ben"}]}
    api.must("/v1/revoke", body)
    net.op("grant", "add", "ana", "ben", "--for", "1d", "--regrant")
    net.recv("ana")
    net.send("ana", "ben", "Hold the bridge")
    status, _ = api.call("/v1/revoke", body, {"Idempotency-Key": "second"} if control else {})
    assert (status, net.recv("ben").texts) == (200 if control else 409, [])
    net.op("resume", "--edge", "ana:ben", "--yes", must=False)
    assert net.recv("ben").texts == ([] if control else ["Hold the bridge"])


@pytest.mark.bug("permit-958")
def test_a_new_department_keeps_no_missing_leaver_reading(net, control):
    """Control: nobody moves."""
    staffed(net)
    sync(net, HEAD, STAFF[0], f"ana,{'ridge' if control else 'harbour'},E2,active", options=ALL_MAY_END)
    assert not order_gets_to(net, "hq", "ridge", "ben")


@pytest.mark.bug("permit-959")
def test_a_refused_sync_spends_no_key(net):
    staffed(net)
    api, key = Server(net), {"Idempotency-Key": "monday"}
    body = {"csv": "\n".join((HEAD, STAFF[0], "ana,harbour,E2,active", "ben,ridge,E3,Terminated", "")), "max_ended": 6}
    need(api.call("/v1/roster/sync", body, key)[0] == 409, "the new mission was not refused")
    net.op("mission", "set", "harbour", "--talk", "all")
    assert api.call("/v1/roster/sync", body, key)[0] == 200
    assert (members(net, "harbour"), net.problems()) == ({"ana"}, [])

    net.sync(HEAD, *STAFF, options=["--same-people"])
    status, answer = api.call("/v1/roster/sync", body, key)
    assert status == 409 and "suspended" not in json.dumps(answer)
    assert (state(net, "ben"), net.problems()) == ("active", []), "a late repeat has counted"


@pytest.mark.bug("permit-990")
def test_an_import_makes_no_mission_of_a_spreadsheets_error(net):
    text = "device,mission\nana,ridge\nben,#NV\n"
    sheet, api = net.sheet("new.csv", text), Server(net)
    assert net.op("device", "import", sheet, must=False).code == 1
    assert api.call("/v1/roster/import", {"csv": text})[0] == 409
    api.must("/v1/roster/import", {"csv": text, "new_missions": ["#NV"], "dry_run": True})
    assert net.op("device", "import", sheet, "--new-mission", "#NV").last["added"] == 2


@pytest.mark.bug("permit-991")
def test_the_refusal_of_a_file_that_was_no_roster_can_be_dismissed(net):
    api = Server(net)
    for dismiss in (lambda: net.op("device", "dismiss-roster", must=False), lambda: api.call("/v1/roster/dismiss", {})):
        sync(net, "from,to", "ana,ben")
        need(net.problems() == ["roster_refused"], "the refusal is not shown")
        dismiss()
        assert net.problems() == []


@pytest.mark.bug("permit-950")
@pytest.mark.parametrize("release", ["0.6.0", None])
@pytest.mark.parametrize("through", ["command", "api"])
def test_an_ordinary_nightly_sync_needs_no_new_option(net, release, through):
    """A joiner in a new mission, a mover and a leaver. Release 0.6.0's programs also move a phone by its name."""
    staffed(net)
    net.op("mission", "set", "harbour", "--talk", "all")
    if release:
        net.nodes.program = released(release)
    rows = [HEAD, STAFF[0], "ana,harbour,E2,active", "cem,valley,E4,active"]
    rows = [",".join(row.split(",")[:2]) for row in rows] if release else rows
    api = Server(net)
    for _ in range(2):
        if through == "api":
            api.must("/v1/roster/sync", {"csv": "\n".join(rows) + "\n", "max_ended": 6})
        else:
            net.sync(*rows, options=ALL_MAY_END)
        assert [members(net, it) for it in ("ridge", "harbour", "valley")] == [{"hq"}, {"ana"}, {"cem"}]
        assert net.problems() == []


@pytest.mark.bug("permit-993")
def test_the_last_releases_programs_do_not_call_a_refused_sync_half_done(net):
    staffed(net)
    net.nodes.program = released("0.6.0")
    rows = (HEAD, STAFF[0])
    assert sync(net, *rows).code == 1
    assert Server(net).call("/v1/roster/sync", {"csv": "\n".join(rows) + "\n"})[0] == 409
