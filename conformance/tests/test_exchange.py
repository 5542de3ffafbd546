"""The Python client and the Rust library understand each other."""

import os
import time
from pathlib import Path

import pytest

from client.device import Device
from client.files import Sealed
from soak.cluster import dev_cluster

# Around the boundaries of a chunk, and many chunks.
SIZES = [0, 1, 16383, 16384, 16385, 32768, 1_000_000]


def test_python_sends_to_rust_and_gets_receipts(cluster, add):
    rust = add("rust")
    python = add("python", sends_to=[rust])
    payloads = [os.urandom(size) for size in SIZES]
    ids = [python.send([rust.name], payload) for payload in payloads]

    *bundles, last = rust.receive()
    assert last == {"event": "caught_up"}
    assert [(each["id"], each["from"], each["seq"], each["payload"]) for each in bundles] == [
        (ids[i], python.name, i + 1, payload) for i, payload in enumerate(payloads)
    ]
    python.run_until(lambda: all(cluster.recorder.find("told", id=each, state="delivered") for each in ids))


def test_rust_sends_to_python_in_several_runs_and_takes_its_receipts(add):
    python = add("python")
    rust = add("rust", sends_to=[python])
    payloads = [os.urandom(size) for size in SIZES]
    ids = [rust.send([python.name], payload)["id"] for payload in payloads]
    assert rust.run("outbox")

    python.catch_up()
    assert python.inbox.bundles == [(ids[i], rust.name, payload) for i, payload in enumerate(payloads)]
    python.run_until(lambda: not rust.run("outbox", "--sync"))


def test_urgency_goes_both_ways_and_passes_only_other_edges(cluster, add):
    rust = add("rust")
    python = add("python", sends_to=[rust], hears=[rust])
    other = add("python", sends_to=[rust])
    reports = [other.send([rust.name], b"report") for _ in range(3)]
    orders = [python.send([rust.name], os.urandom(20_000), urgent=urgent) for urgent in (False, True)]
    *bundles, _ = rust.receive()
    assert [each["id"] for each in bundles] == orders + reports
    assert [each["id"] for each in bundles if each.get("urgent")] == orders[1:]

    ids = [rust.run("send", *marks, "--to", python.name, "order")[0]["id"] for marks in ([], ["--urgent"])]
    python.catch_up()
    came = cluster.recorder.find("delivered", device=python.name)
    assert [(each["id"], each["urgent"]) for each in came] == [(ids[0], False), (ids[1], True)]


def test_files_go_both_ways(cluster, add, tmp_path):
    rust = add("rust")
    python = add("python", sends_to=[rust], hears=[rust])
    contents = {f"of {size}.bin": os.urandom(size) for size in (0, 100, 1 << 20, 2_500_000)}

    python.send([rust.name], b"there", files=[Sealed(*each) for each in contents.items()])
    told = rust.run("recv", "--save", tmp_path / "saved")
    assert {it["name"]: Path(it["path"]).read_bytes() for it in told if it["event"] == "file"} == contents

    for name, content in contents.items():
        (tmp_path / name).write_bytes(content)
    rust.run("send", "--to", python.name, "--attach", *(tmp_path / name for name in contents), "back")
    python.catch_up()
    python.run_until(lambda: not python.inbox.files.coming)
    assert [bundle.payload for bundle in python.inbox.bundles] == [b"back"]
    assert {listed.name: content for listed, content in python.inbox.files.whole} == contents
    ends = []

    def has_heard():
        ends.extend(it["state"] for it in rust.run("recv") if it["event"] == "file_outcome")
        return len(ends) == len(contents)

    python.run_until(has_heard)
    assert set(ends) == {"delivered"}


@pytest.mark.parametrize("kind", ["python", "rust"])
def test_one_body_reaches_recipients_of_both_kinds(add, kind):
    pythons, rust = [add("python"), add("python")], add("rust")
    sender = add(kind, sends_to=[*pythons, rust])
    payloads = [os.urandom(100), os.urandom(100_000)]
    for payload in payloads:
        sender.send([each.name for each in (*pythons, rust)], payload)

    assert [each.get("payload") for each in rust.receive()] == [*payloads, None]
    for python in pythons:
        python.catch_up()
        assert [bundle.payload for bundle in python.inbox.bundles] == payloads


def test_expired_bundles_become_notices_in_both_directions(cluster, add):
    rust = add("rust")
    python = add("python", sends_to=[rust], hears=[rust])
    python.run_until(lambda: python.identity.grant_to(rust.name))
    expired = []
    for payload, seconds in [(b"1", 2), (b"2", 2), (b"3", 600), (b"4", 2), (b"5", 600)]:
        bundle = python.send([rust.name], payload, seconds)
        rust.send([python.name], payload, f"{seconds}s")
        expired += [bundle] if seconds == 2 else []
    time.sleep(3.5)

    inbox = [each for each in rust.receive()[:-1] if each["event"] != "outcome"]
    told = [each.get("payload") or each["reason"] for each in inbox for _ in range(each.get("count", 1))]
    assert told == ["expired", "expired", b"3", "expired", b"5"]
    python.catch_up()
    assert [bundle.payload for bundle in python.inbox.bundles] == [b"3", b"5"]
    assert sum(notice["count"] for notice in cluster.recorder.find("skipped", device=python.name)) == 3
    python.run_until(lambda: all(cluster.recorder.find("told", id=each, state="expired") for each in expired))


def test_an_invite_takes_no_second_key(cluster):
    invite = cluster.invite("twice", "m")
    Device(invite, cluster.recorder).join()
    with pytest.raises(ValueError, match="refused"):
        Device(invite, cluster.recorder).join()


@pytest.mark.parametrize("writes", [3, 2])
def test_a_long_run_crosses_a_stretch_and_comes_short(add, writes):
    python, rust = add("python"), add("rust")
    sender = add("python", sends_to=[python, rust])
    sender.outbox.version = writes
    sender.run_until(lambda: sender.identity.grant_to(rust.name) and sender.identity.grant_to(python.name))
    payloads = [b"%d" % number for number in range(300)]
    for payload in payloads:
        sender.outbox.queue([python.name, rust.name], payload, 600)
    sender.run_until(lambda: sender.outbox.is_answered)

    assert [each.get("payload") for each in rust.receive()] == [*payloads, None]
    python.catch_up()
    assert [bundle.payload for bundle in python.inbox.bundles] == payloads
    assert python.short_parcels > len(payloads) / 2


def test_a_retirement_makes_the_client_fetch_its_directory_again(tmp_path):
    with dev_cluster(tmp_path) as cluster:
        python, rust = cluster.python_device("python"), cluster.rust_device("rust")
        cluster.grant(python.name, rust.name)
        python.send([rust.name], b"before")
        # As if forged: no true card would replace it by its number.
        card = python.identity.cards[python.identity.grant_to(rust.name).recipient]
        true_number, card.number = card.number, 1 << 60
        cluster.run("authority", "rotate-key", "--root-key", cluster.folder / "dev/root.key", "--retire-older")
        python.run_until(lambda: python.identity.hello_frame().hello.HasField("retirement"))
        python.send([rust.name], b"after")
        assert true_number <= python.identity.cards[card.device].number < card.number
        assert [each.get("payload") for each in rust.receive()] == [b"before", b"after", None]
