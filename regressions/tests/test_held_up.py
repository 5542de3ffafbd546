"""Revocations that come while the leader waits for relays: none is done, and the mail waits for the repeat."""

import time

import pytest

from harness.command import CURRENT, need, wait_for
from harness.deployment import ZONES
from harness.links import route_to_authority
from harness.outages import KEPT, give_up, is_held_up

bug = pytest.mark.bug

RELAYS = [f"{zone}-0" for zone in ZONES]
PENDING = 3


@pytest.fixture
def small(deploy):
    net = deploy(partitions=8)
    net.pair("ana", "ben")
    return net


def states(net):
    return {it["name"]: it["state"] for it in net.op("device", "list").records}


def ask(net, *words, key=None):
    return net.op(*words, "--yes", "--timeout", "4s", key=key, must=False)


def begin_hearing(net, backup=None, relays_up=1):
    net.nodes.kill(*net.nodes)
    if backup:
        net.load_backup(backup)
    net.nodes.start(*net.nodes.authorities, *RELAYS[:relays_up])
    time.sleep(10)


def is_whole(net):
    """Whether the authority waits for no relay. It may still wait for an operator."""
    return net.is_well() or "repeat that now" in net.advice()


def end_hearing(net, relays_up=1):
    net.nodes.start(*RELAYS[relays_up:])
    need(wait_for(lambda: is_whole(net), 90), "the hearing goes on")


def go_on_without(net):
    give_up(net)
    net.settle()


def assert_waits_for_repeat(net, phone, *words, key=None):
    assert not net.recv(phone, "8s").texts
    net.op(*words, "--yes", "--timeout", "60s", key=key)
    net.settle()
    assert not net.recv(phone).texts


@bug("restore-30")
@pytest.mark.parametrize("log", ["kept", "restored"])
def test_deliveries_wait_for_a_revocation_that_came_while_half_of_the_relays_were_unheard(small, control, log):
    """Control: the nodes do not restart afterwards."""
    net, words = small, ("revoke", "--device", "ben")
    net.send("ana", "ben", "last night's orders")
    begin_hearing(net, net.backup() if log == "restored" else None)
    need(ask(net, *words).code == PENDING, "it is not pending")
    if not control:
        net.nodes.restart(*net.nodes.authorities)
    end_hearing(net)
    assert_waits_for_repeat(net, "ben", *words)


@bug("restore-143")
def test_deliveries_wait_for_a_revocation_whose_key_ends_before_the_restore(small, control):
    """Control: the key stays valid."""
    net, words = small, ("revoke", "--mission", "ridge")
    kim = net.add_operator("kim", "revoker")
    net.send("ana", "ben", "last night's orders")
    begin_hearing(net, net.backup(), relays_up=2)
    need(ask(net, *words, key=kim).code == PENDING, "it is not pending")
    if not control:
        ask(net, "operator", "revoke", "kim")
    end_hearing(net, 2)
    assert_waits_for_repeat(net, "ben", *words)


@bug("restore-54")
def test_a_misspelt_name_does_not_let_the_other_phone_collect(small, control):
    """Control: every name is right, so the closed log takes the request."""
    net = small
    net.add("cy")
    net.grant("ana", "cy")
    for phone in ("ben", "cy"):
        net.send("ana", phone, "orders")
    begin_hearing(net, net.backup(), relays_up=2)
    need(ask(net, "revoke", "--device", "ben", *([] if control else ["nosuch"])).code == PENDING, "it is not pending")
    end_hearing(net, 2)
    assert not net.recv("ben", "20s").texts
    if not control:
        assert net.problems()[0] == "restriction_held_up"
        assert ask(net, "revoke", "--device", "ben", "nosuch").code == 2
        assert ask(net, "revoke", "--device", "ben").code == PENDING
        given_up = net.op("authority", "resume-deliveries", "--yes").last["given_up"]
        assert [it["what"] for it in given_up] == ["revoke device ben, device nosuch"]
    net.settle()
    assert (net.recv("ben").texts, net.recv("cy").texts) == ([], ["orders"])


@bug("restore-65")
@pytest.mark.parametrize("is_wiped", [False, True], ids=["restored", "wiped"])
def test_no_request_is_promised_that_the_nodes_could_lose(small, control, is_wiped):
    """Control: the second backup is newer than the request, and keeps deliveries closed by itself."""
    net, backup, words = small, small.backup(), ("revoke", "--mission", "ridge")
    net.send("ana", "ben", "last night's orders")
    begin_hearing(net, backup, relays_up=2)
    answer = ask(net, *words)
    need(answer.code == PENDING, "it is not pending")
    assert "does NOT carry this out, so repeat it" in repr(answer)
    if control:
        backup = net.backup("later")
    (net.nodes.wipe if is_wiped else net.nodes.kill)(*net.nodes.authorities)
    net.load_backup(backup)
    net.nodes.start(*net.nodes.authorities)
    if not control:
        need(wait_for(lambda: KEPT in repr(ask(net, *words)), 60), "no leader")
    end_hearing(net, 2)
    assert_waits_for_repeat(net, "ben", *words)


@bug("restore-43")
@bug("restore-60")
@pytest.mark.parametrize(
    "words",
    [("revoke", "--device", "rogue"), ("revoke", "--issued-by", "lee"), ("suspend", "--issued-by", "lee")],
    ids=" ".join,
)
def test_a_key_that_is_newer_than_the_backup_keeps_deliveries_closed(small, control, words):
    """Control: the backup has the key."""
    net = small
    net.add("rogue", key=net.add_operator("lee", "issuer"))
    net.grant("ana", "rogue")
    net.send("ana", "rogue", "last night's orders")
    early = net.backup("early")
    kim = net.add_operator("kim", "admin")
    begin_hearing(net, net.backup("late") if control else early)
    need(ask(net, *words, key=kim).code == PENDING, "it is not pending")
    end_hearing(net)
    assert_waits_for_repeat(net, "rogue", *words, key=kim)


@bug("restore-53")
@pytest.mark.parametrize(
    ("fault", "text"),
    [("restore", "device,notes\nben,left in a taxi\n"), ("restore", "ben"), ("restart", "Lost phones:\n- ben\n")],
    ids=["notes", "no last line break", "title and bullet"],
)
def test_an_ordinary_list_keeps_deliveries_closed(small, control, fault, text):
    net, backup, lost = small, small.backup(), small.root / "lost.csv"
    net.send("ana", "ben", "last night's orders")
    begin_hearing(net, backup if fault == "restore" else None)
    lost.write_text("ben\n" if control else text)
    need(ask(net, "revoke", "--file", lost).code == PENDING, "it is not pending")
    end_hearing(net)
    assert_waits_for_repeat(net, "ben", "revoke", "--file", lost)


@bug("restore-54")
@pytest.mark.parametrize("verb", ["revoke", "suspend"])
def test_a_revoked_name_does_not_void_a_list_during_a_restore(small, control, verb):
    net = small
    net.add("cy")
    net.op("revoke", "--device", "cy", "--yes")
    net.send("ana", "ben", "last night's orders")
    begin_hearing(net, net.backup(), relays_up=2)
    names = net.sheet("lost.txt", "ben", *([] if control else ["cy"]))
    need(ask(net, verb, "--file", names).code in (0, PENDING), "it is refused")
    end_hearing(net, 2)
    assert_waits_for_repeat(net, "ben", verb, "--file", names)


@bug("restore-55")
@pytest.mark.heavy
def test_a_revocation_keeps_deliveries_closed_while_a_slow_relay_gives_back_what_it_has(small, control):
    net = small
    net.send("ana", "ben", "last night's orders")
    paths, backup = route_to_authority(net, RELAYS[2]), net.backup()
    net.grant_all(net.crowd(1000, 15))
    net.settle()
    for path in paths:
        path.bytes_per_second = 64_000
    if control:
        net.nodes.stop(RELAYS[2])
    net.restore(backup)
    time.sleep(8)
    need(net.op("revoke", "--device", "ben", "--yes", "--timeout", "8s", must=False).code == PENDING, "not pending")
    if control:
        net.nodes.start(RELAYS[2])
    need(wait_for(lambda: "restoring" not in net.problems(), 200), "it stays closed")
    assert_waits_for_repeat(net, "ben", "revoke", "--device", "ben")


@bug("restore-40")
def test_a_repeat_with_nothing_to_do_does_not_stop_the_authority(small, control):
    """Control: the repeat has something to do."""
    net, by_name, by_issuer = small, ("revoke", "--device", "rogue"), ("revoke", "--issued-by", "kim")
    net.add("rogue", key=net.add_operator("kim", "issuer"))
    net.send("ana", "ben", "orders")
    begin_hearing(net)
    need(ask(net, *by_issuer).code == PENDING, "it is not pending")
    end_hearing(net)
    if not control:
        net.op(*by_name, "--yes")
    net.op(*by_issuer, "--yes", "--timeout", "60s")
    assert net.becomes_well(90)
    assert net.recv("ben").texts == ["orders"]


def waiting(net, *words):
    """A command that repeats its request until the hearing is over."""
    command = net.spawn("operator", CURRENT, "--admin", net.admin, *words, "--yes", "--timeout", "90s")
    need(wait_for(lambda: is_held_up(net), 30), "it is not held up")
    return command


@bug("restore-61")
def test_a_stolen_keys_request_does_not_overtake_the_keys_revocation(small, control):
    """Control: the key asks for nothing."""
    net = small
    kim = net.add_operator("kim", "revoker")
    begin_hearing(net)
    first = waiting(net, "operator", "revoke", "kim")
    if not control:
        ask(net, "revoke", "--mission", "ridge", key=kim)
    end_hearing(net)
    need(wait_for(lambda: net.status()["revocation"] > 0, 30), "the key is not revoked")
    go_on_without(net)
    need(first.wait(90) == 0, "the key is not revoked")
    assert states(net) == {"ana": "active", "ben": "active"}


@bug("restore-100")
def test_a_length_in_since_does_not_count_back_from_the_backup(small, control):
    """Control: the backup is fresh."""
    net = small
    lee = net.add_operator("lee", "issuer")
    net.add("good", key=lee)
    early = net.backup("early")
    time.sleep(30)
    lost = time.monotonic() - 15
    net.add("rogue", key=lee)
    begin_hearing(net, net.backup("late") if control else early)
    command = waiting(net, "revoke", "--issued-by", "lee", "--since", f"{round(time.monotonic() - lost)}s")
    end_hearing(net)
    need(command.wait(90) == 0, "it is not committed")
    assert states(net) == {"ana": "active", "ben": "active", "good": "active", "rogue": "revoked"}


@bug("restore-41")
@bug("restore-62")
@bug("restore-65")
@pytest.mark.parametrize("role", ["issuer", "revoker"])
def test_a_rollback_turns_no_request_against_a_later_phone(small, control, role):
    """Control: there is no rollback."""
    net = small
    kim = net.add_operator("kim", role)
    begin_hearing(net)
    need(ask(net, "revoke", "--device", "ben", key=kim).code == PENDING, "it is not pending")
    net.nodes.snapshot(*net.nodes.authorities)
    end_hearing(net)
    assert (is_held_up(net)) == (role == "revoker")
    go_on_without(net)
    net.replace_phone("ben", "ben2")
    net.op("operator", "renew", "kim", "--role", "admin", "--for", "1d")
    net.send("ana", "ben", "orders")
    if not control:
        net.nodes.kill(*net.nodes.authorities)
        net.nodes.put_back(*net.nodes.authorities)
        net.nodes.start(*net.nodes.authorities)
        need(wait_for(lambda: is_whole(net), 90), "the restore goes on")
        go_on_without(net)
    assert net.recv("ben2").texts == ["orders"]


@bug("restore-63")
@bug("restore-140")
@pytest.mark.parametrize("relays_up", [1, 2])
def test_a_list_that_is_cut_in_a_name_newer_than_the_backup_revokes_no_other_phone(small, control, relays_up):
    """Control: the backup has the longer name."""
    net = small
    net.add("unit-1")
    net.send("ana", "ben", "last night's orders")
    early = net.backup("early")
    net.add("unit-12")
    backup = net.backup("late") if control else early
    lost = net.root / "lost.txt"
    lost.write_text("ben\nunit-1")
    need(ask(net, "revoke", "--file", lost).code not in (0, PENDING), "an open authority takes the list")
    begin_hearing(net, backup, relays_up)
    is_pending = ask(net, "revoke", "--file", lost).code == PENDING
    end_hearing(net, relays_up)
    assert ask(net, "revoke", "--file", lost).code == 2
    assert states(net)["unit-1"] in (("active", "suspended") if is_pending else ("active",))
    assert not (is_pending and net.recv("ben", "8s").texts)
    go_on_without(net)
    assert states(net)["unit-1"] == "active"


@bug("restore-64")
def test_an_expired_key_leaves_no_revocation(small, control):
    """Control: the key asks for nothing during the hearing."""
    net = small
    kim = net.add_operator("kim", "revoker", "--for", "2s")
    time.sleep(4)
    need(ask(net, "revoke", "--device", "ben", key=kim).code == 1, "the key is valid")
    begin_hearing(net)
    if not control:
        ask(net, "revoke", "--device", "ben", key=kim)
    end_hearing(net)
    go_on_without(net)
    assert net.status()["revocation"] == 0


@bug("restore-140")
def test_a_whole_list_with_no_last_line_break_is_carried_out_while_one_relay_is_away(small, control):
    net = small
    kim = net.add_operator("kim", "revoker")
    backup = net.backup()
    net.send("ana", "ben", "last night's orders")
    # Beside relays that have restarted, a restore waits for the absent one.
    net.nodes.kill(*net.nodes.authorities, RELAYS[2])
    net.load_backup(backup)
    net.nodes.start(*net.nodes.authorities)
    time.sleep(10)
    lost = net.root / "lost.txt"
    lost.write_text("ben\n" if control else "ben")
    need(ask(net, "revoke", "--file", lost, key=kim).code in (0, PENDING), "refused")
    ask(net, "operator", "revoke", "kim")
    end_hearing(net, 2)
    assert (states(net)["ben"], net.recv("ben", "5s").texts) == ("revoked", [])


@bug("restore-141")
def test_the_last_admin_is_not_locked_out_by_asking_for_its_own_revocation(small, control):
    net = small
    begin_hearing(net, net.backup())
    if not control:
        ask(net, "operator", "revoke", "admin")
    net.nodes.start(RELAYS[1])
    assert net.op("device", "list", "--timeout", "60s", must=False).code == 0


# As a mark has a name, and as release 0.4.0 logged it.
FORMS = ("revoke device {}", '"name":"{}"')


def names_logged(net, node, names):
    logged = b"".join(file.read_bytes() for file in net.nodes[node].data.iterdir() if file.is_file())
    return {name for name in names if any(form.format(name).encode() in logged for form in FORMS)}


def log_a_request_on_the_leader_alone(net, leader, names):
    """It is a race, which is tried for four names at a time. The followers stay frozen."""
    followers = [node for node in net.nodes.authorities if node != leader]
    for start in range(0, len(names), 4):
        some, until = names[start : start + 4], time.monotonic() + 2
        revoke = ("--admin", net.admin, "revoke", "--yes", "--timeout", "2s", "--device")
        commands = [net.spawn("operator", CURRENT, *revoke, name) for name in some]
        while not names_logged(net, leader, some) and time.monotonic() < until:
            pass
        net.nodes.freeze(*followers)
        time.sleep(0.3)
        is_alone = names_logged(net, leader, some).difference(*(names_logged(net, it, some) for it in followers))
        if not is_alone:
            net.nodes.thaw(*followers)
        for command in commands:
            command.wait()
        if is_alone:
            return followers
    return need(False, "no request is on the leader alone")


@pytest.mark.heavy
@bug("restore-142")
def test_a_restore_revives_no_request_that_only_a_dead_leader_has_logged(small, control):
    """Control: that leader's data is wiped before the restore."""
    net, names = small, [f"p{number:02}x" for number in range(24)]
    net.add(*names)
    begin_hearing(net)
    leader = net.leader()
    followers = log_a_request_on_the_leader_alone(net, leader, names)
    net.nodes.kill(*net.nodes.authorities)
    net.nodes.start(*followers, *RELAYS[1:])
    need(wait_for(lambda: net.status().get("ready") or "repeat that now" in net.advice(), 60), "not ready")
    give_up(net)
    net.op("revoke", "--device", *names, "--yes")
    for name in names:
        net.replace_phone(name, f"{name}-new")
    backup = net.backup()
    if control:
        net.nodes.wipe(leader)
    net.restore(backup)
    time.sleep(5)
    net.settle()
    assert {it["name"] for it in net.op("device", "list").records if it["state"] == "active"} >= set(names)


def kept_request(net, source):
    """The log also has one that was kept and carried out."""
    net.pair("ana", "ben")
    net.add("cy")
    net.send("ana", "ben", "last night's orders")
    begin_hearing(net)
    need(ask(net, "revoke", "--device", "cy").code == PENDING, "it is not pending")
    end_hearing(net)
    begin_hearing(net, net.backup(), relays_up=2)
    need("is kept" in repr(ask(net, "revoke", "--mission", "ridge")), "it is not kept")
    if source == "backup":
        net.backup("later")
    net.nodes.kill(*net.nodes)


@bug("restore-143")
@pytest.mark.parametrize("source", ["log", "backup"])
def test_a_request_that_release_0_4_0_has_kept_waits_for_its_repeat(left_by, source):
    net, _ = left_by("0.4.0", kept_request, source)
    begin_hearing(net, net.root / "later" if source == "backup" else None)
    end_hearing(net)
    assert states(net) == {"ana": "active", "ben": "active", "cy": "revoked"}
    assert "revoke mission ridge" in net.advice()
    assert not net.recv("ben", "8s").texts
    ask(net, "revoke", "--mission", "ridge")
    go_on_without(net)
    assert not net.recv("ben").texts
