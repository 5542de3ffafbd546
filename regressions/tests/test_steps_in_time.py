"""Corrections of the network's time, and releases with two stolen keys."""

import time

import pytest

from harness.command import need, utc, wait_for
from harness.library import load, seconds
from harness.machines import Machines
from harness.servers import Server

bug = pytest.mark.bug

RELAYS = ["north-0", "south-0", "west-0"]


def founded(deploy, shift, *more):
    net = deploy(partitions=8, start=False)
    machines = Machines(net, *net.nodes, *RELAYS, *more)
    machines.shift_clocks(shift)
    net.found()
    net.first_relays(RELAYS)
    return net, machines


def correct(net, machines, shift=0):
    machines.shift_clocks(shift)
    time.sleep(7)
    net.op("authority", "confirm-time")
    time.sleep(12)
    net.settle()


def reboot(net, machines, shift):
    net.nodes.stop(*net.nodes)
    machines.boot("later")
    machines.shift_clocks(shift)
    net.nodes.start(*net.nodes)
    net.settle()


@bug("permit-47")
@pytest.mark.heavy
def test_a_lag_that_is_confirmed_while_the_time_is_unknown_frees_no_forgery(deploy, control):
    assert_a_late_confirmation_frees_no_forgery(deploy, control, "late")


@bug("permit-47")
def test_a_lag_that_is_confirmed_after_a_reboot_frees_no_forgery(deploy, control):
    assert_a_late_confirmation_frees_no_forgery(deploy, control, "reboot")


def assert_a_late_confirmation_frees_no_forgery(deploy, control, how):
    net, machines = founded(deploy, -7200)
    net.pair("ana", "hq")
    time.sleep(3)
    lost = time.time()
    time.sleep(3)
    net.send("ana", "hq", "forged")
    net.op("revoke", "--device", "ana", "--yes")
    if control:
        correct(net, machines)
    else:
        if how == "reboot":
            net.nodes.stop(*net.nodes)
            machines.boot("later")
            machines.shift_clocks(0)
            net.nodes.start(*net.nodes)
        machines.shift_clocks(0)
        need(wait_for(lambda: "time_unknown" in net.problems(), 150), "time stays known")
        correct(net, machines)
    net.op("quarantine", "release", "--device", "ana", "--before", utc(lost), "--yes", must=False)
    assert not net.recv("hq").texts


@bug("permit-47")
def test_a_lag_that_a_reboot_heals_unasked_frees_no_forgery(deploy, control):
    """It is under an hour, so nobody confirms the time."""
    net, machines = founded(deploy, 0 if control else -1800)
    net.pair("ana", "hq")
    lost = time.time()
    time.sleep(4)
    net.send("ana", "hq", "forged")
    net.op("revoke", "--device", "ana", "--yes")
    reboot(net, machines, 0)
    net.op("quarantine", "release", "--device", "ana", "--before", utc(lost), "--yes", must=False)
    assert not net.recv("hq").texts


@bug("permit-47")
def test_a_release_across_a_power_cut_says_what_frees_the_rest(deploy):
    net, machines = founded(deploy, 0, "operator")
    net.pair("ana", "hq")
    net.send("ana", "hq", "report")
    time.sleep(4)
    lost = time.time()
    net.op("revoke", "--device", "ana", "--yes")
    reboot(net, machines, 1800)
    release = ("quarantine", "release", "--device", "ana", "--before", utc(lost), "--yes")
    assert "--clocks-were-right" in (said := net.op(*release, plain=True)).text + said.errors
    assert not net.recv("hq").texts
    net.op(*release, "--clocks-were-right")
    assert net.recv("hq").texts == ["report"]


@bug("permit-80")
def test_a_grant_made_while_the_time_was_ahead_ends_in_time_after_a_restore(deploy, control):
    net, machines = founded(deploy, 20)
    net.pair("hq", "ana")
    a_day_later = time.time() + 86_400
    if not control:
        net.restore(net.backup())
        net.settle()
    time.sleep(20)
    correct(net, machines)
    assert abs(net.op("grant", "list").last["expires_at"] / 1000 - a_day_later) < 5


@bug("restore-33")
def test_a_standbys_new_order_after_a_correction_is_not_late(deploy, control):
    net, machines = founded(deploy, 0 if control else 5 * 3600)
    net.team("hq", "ana")
    net.dev("hq", "settings", "--failover", "on")
    net.recv("hq")
    net.copy("hq", "standby")
    net.order("hq", "ridge", "first")
    need(net.recv("ana").texts == ["first"], "no order")
    correct(net, machines)
    net.recv("standby")
    net.order("standby", "ridge", "second")
    assert not net.recv("ana").bundles[0].get("late")
    net.send_recorded("standby", "18", "third", "--mission", "ridge", "--valid-until", utc(time.time() + 3600))
    (third,) = net.recv("ana").bundles
    assert not third.get("late")
    assert abs(third["sent_at"] / 1000 - time.time()) < 30


@bug("restore-33")
def test_a_device_that_stays_connected_hears_of_the_offset(deploy):
    net, machines = founded(deploy, 5 * 3600)
    net.pair("hq", "ana")
    hq = load(net, "hq")
    hq.sync(seconds(20))
    hq.follow()
    correct(net, machines)
    assert abs(hq.time() / 1000 - time.time()) < 5


@bug("permit-48")
def test_two_stolen_keys_do_not_keep_each_others_release(net, control):
    net.team("hq", "ana")
    keys = {name: net.add_operator(name, "admin") for name in ("one", "two")}
    net.send("ana", "hq", "forged")
    time.sleep(3)
    net.op("revoke", "--device", "ana", "--yes")
    for key in list(keys.values())[: 1 if control else 2]:
        net.op("quarantine", "release", "--device", "ana", "--yes", "--before", "now", key=key)
        time.sleep(2)
    for name in keys:
        net.op("operator", "revoke", name, "--yes")
    for name in ("one", "two", "one", "two"):
        net.op("revoke", "--issued-by", name, "--yes", must=False, plain=True)
    assert not net.recv("hq").texts


@bug("permit-49")
def test_since_allows_for_a_time_that_was_behind(deploy, control):
    net, machines = founded(deploy, 0 if control else -7200)
    net.add("ana", "hq")
    key = net.add_operator("laptop", "admin")
    lost = time.time()
    time.sleep(3)
    net.add("thief", key=key)
    net.op("grant", "add", "thief", "hq", "--for", "5d", key=key)
    net.op("operator", "revoke", "laptop", "--yes")
    correct(net, machines)
    net.op("revoke", "--issued-by", "laptop", "--since", utc(lost), "--yes", must=False, plain=True)
    net.send("thief", "hq", "forged", must=False)
    assert not net.recv("hq").texts


@bug("restore-34")
def test_a_step_forward_that_is_undone_stops_no_release(deploy, control):
    net, machines = founded(deploy, 0, "operator")
    net.pair("ana", "hq")
    correct(net, machines, 0 if control else 5 * 3600)
    correct(net, machines)
    net.recv("ana")
    net.send("ana", "hq", "report")
    time.sleep(3)
    net.op("revoke", "--device", "ana", "--yes")
    net.op("quarantine", "release", "--device", "ana", "--before", "now", "--yes", plain=True, must=False)
    assert net.recv("hq").texts == ["report"]


@bug("permit-332")
def test_the_admin_api_names_the_step_in_time_that_issued_by_cannot_undo(deploy, control):
    """Control: another key confirms the time."""
    net, machines = founded(deploy, 3600)
    kim = net.add_operator("kim", "admin")
    net.invite("eve", key=kim)
    machines.shift_clocks(0)
    need(wait_for(net.problems, 30), "the clocks' step is not noticed")
    net.op("authority", "confirm-time", key=None if control else kim)
    lines = Server(net).must("/v1/revoke", {"issued_by": "kim", "dry_run": True})["not_undone"]
    assert ["confirm-time" in it for it in lines] == ([] if control else [True])
