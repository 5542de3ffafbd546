"""A roster of 17,000 that a job syncs, two hubs that lead it, and a duty desk, while relays stand in for each other.

One rule, `--members all --talk leads`, permits every edge of these phones.
"""

import csv
import threading
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

from . import load
from .checks import SECOND
from .common import TOKEN, call, insist, must, note, now, run, spawn
from .nodes import AUTHORITY, ZONES, Nodes, Stories, hold, relays
from .stage import SECONDS, Step, collect_all, search_disks, under_faults
from .users import Gateway, Phone, Tracker, digest

# With two edges each, they make a lead a hub.
CROWD = 16_500
REVOKE_AFTER_S = 30


def collect(phones: list[Phone]) -> None:
    with ThreadPoolExecutor(len(phones)) as pool:
        list(pool.map(Phone.collect, phones))


class Roster:
    """Each sync drops a phone that has mail waiting, and brings a joiner in a new mission. It lists neither lead."""

    def __init__(self, dice: Random, missions: dict[str, str], leaving: list[Phone]) -> None:
        self.dice, self.missions, self.leaving = Random(dice.random()), missions, leaving
        self.leavers: list[Phone] = []
        self.joiners: list[Phone] = []
        self.turn = threading.Lock()
        insist(*self.command())

    def command(self) -> list[object]:
        rows = "".join(f"{name},{mission},id-{name}\n" for name, mission in self.missions.items())
        Path("roster.csv").write_text(f"device,mission,id\n{rows}")
        unattended = ["--yes", "--default-lead", "post", "--new-mission", "*", "--revoke-after", f"{REVOKE_AFTER_S}s"]
        return ["device", "sync", "roster.csv", *unattended]

    def drop(self, phone: Phone) -> None:
        del self.missions[phone.name]
        self.leavers.append(phone)
        note("leave_asked", devices=[phone.name])
        note("revoke_asked", devices=[phone.name], at=now() + REVOKE_AFTER_S * SECOND)

    def step(self) -> None:
        if not self.leaving:
            time.sleep(1)
            return
        leaver, name = self.leaving.pop(), f"joiner{len(self.joiners)}"
        if not leaver.wss:
            leaver.collect()
        time.sleep(20)
        with self.turn:
            self.drop(leaver)
            self.missions[name] = f"team {self.dice.randbytes(4).hex()}"
            insist(*self.command())
            note("leave_committed", devices=[leaver.name])
            with Path("roster.invites.csv").open(encoding="utf-8-sig") as invites:
                invite = next(row["invite"] for row in csv.DictReader(invites) if row["device"] == name)
        leaver.collect()
        self.joiners.append(joiner := Phone(name, self.dice, invite=invite))
        joiner.step([["post"]])

    def finish(self) -> None:
        time.sleep(REVOKE_AFTER_S + 2)
        insist(*self.command())
        for leaver in self.leavers:
            note("leaver_ends", device=leaver.name, code=leaver.collect(timeout=30))


class Hub:
    """A second lead, which leaves and returns while mail waits on its edges in both directions."""

    def __init__(self, dice: Random) -> None:
        self.lead = Phone("spare", dice, mission="base")
        self.members = [Phone(f"member{n}", dice, wss=n % 2 == 0, mission="base") for n in range(10)]
        self.phones, self.is_changing = [self.lead, *self.members], threading.Event()

    def exchange(self) -> None:
        self.lead.send(self.lead.draft([it.name for it in self.members]))
        with ThreadPoolExecutor(len(self.members)) as pool:
            list(pool.map(lambda it: it.send(it.draft(["spare"])), self.members))

    def change(self, *words: str) -> None:
        self.is_changing.set()
        run(*words, kill_after=self.lead.dice.choice([0.3, 600]))
        insist(*words)
        self.is_changing.clear()

    def step(self) -> None:
        self.exchange()
        asked_at = now()
        self.change("mission", "leave", "everyone", "spare", "--yes")
        committed_at = now()
        collect(self.phones)
        time.sleep(5)
        collect(self.phones)
        note("barred", device="spare", since=committed_at, cause="hub")
        self.change("mission", "join", "everyone", "spare", "--lead")
        note("held", device="spare", since=asked_at)
        collect(self.phones)

    def replace(self, nodes: Nodes) -> None:
        """The leader dies meanwhile. The record knows a name's first phone only, so the second is tried apart."""
        self.exchange()
        for phone in self.phones:
            note("revoke_asked", edges=[[phone.name, "spare"], ["spare", phone.name]])
        note("revoke_asked", devices=["spare"])
        with ThreadPoolExecutor(1) as pool:
            replaced = pool.submit(insist, "device", "replace", "spare", "--yes")
            time.sleep(self.lead.dice.uniform(0.2, 1))
            hold(2, nodes.dead([nodes.leader]))
        note("revoke_committed", devices=["spare"])
        self.lead.collect()
        successor = ["--home", "homes/successor"]
        insist(*successor, "join", replaced.result()["invite"])
        insist(*successor, "recv")
        for member in self.members:
            insist(*member.home, "recv")
            codes = [run(*successor, "send", "--to", member.name, "--urgent", "Report in")[0]]
            codes.append(run(*member.home, "send", "--to", "spare", "--urgent", "All is well")[0])
            got = [line["from"] for home in (member.home, successor) for line in run(*home, "recv")[1] if "seq" in line]
            note("successor", member=member.name, codes=codes, got=got)


class Desk:
    """`postern desk` is a further consumer of the gateway, and is killed now and then."""

    PORT = 7472

    def __init__(self, dice: Random, gateway: Gateway) -> None:
        self.dice, self.gateway = Random(dice.random()), gateway
        gateway.options += ["--consumer", "desk"]
        self.token = must("desk", "officer", "add", "Dana", "--dir", "desk")["token"]
        Path("desk.key").write_text(dice.randbytes(32).hex())
        self.start()

    def start(self) -> None:
        options = ["--dir", "desk", "--key-file", "desk.key", "--token-file", "tokens"]
        options += ["--gateway", f"http://127.0.0.1:{self.gateway.port}", "--listen", f"127.0.0.1:{self.PORT}"]
        self.process = spawn("desk.log", "desk", *options)

    def step(self) -> None:
        time.sleep(self.dice.uniform(1, 20))
        self.process.kill()
        if self.process.wait() != -9:
            raise RuntimeError(f"the desk exited with {self.process.returncode}")
        self.start()

    def read_back(self, senders: list[str]) -> None:
        login = call(self.PORT, "/v1/login", {"name": "Dana", "token": self.token})[1]["token"]
        for sender in senders:
            path = f"/v1/entries?person={sender}"
            pages = [call(self.PORT, path, token=login)[1]]
            while pages[-1]["next"]:
                pages.append(call(self.PORT, f"{path}&before={pages[-1]['next']}", token=login)[1])
            texts = [it["text"] for page in pages for it in page["entries"] if it["kind"] == "report"]
            note("shown", sender=sender, digests=[digest(text.encode()) for text in reversed(texts)])


def steal_in_an_outage(nodes: Nodes, roster: Roster, stolen: list[Phone], bystander: Phone) -> None:
    """Four restrictions reach only relays, which all restart, one zone's empty. The phones come before any repeat."""
    revoked, replaced, suspended, leaver = stolen
    with roster.turn:
        roster.drop(leaver)
        requests: list[tuple[str, str, Sequence[object]]] = [
            ("revoke", revoked.name, ["revoke", "--device", revoked.name, "--yes"]),
            ("revoke", replaced.name, ["device", "replace", replaced.name, "--yes"]),
            ("suspend", suspended.name, ["suspend", "--device", suspended.name, "--yes"]),
            ("leave", leaver.name, roster.command()),
        ]
        with nodes.dead(AUTHORITY):
            for verb, name, words in requests:
                note(f"{verb}_asked", devices=[name])
                if (answer := run(*words, "--timeout", 3))[0] != 3 or "kept by relay" not in str(answer):
                    note("surprise", what=f"{words} was not kept: {answer}")
            lost, *others = nodes.dice.sample(ZONES, 3)
            nodes.lose_disks(relays(lost))
            hold(0, nodes.dead([relay for zone in others for relay in relays(zone)]))
        since = now()
        with ThreadPoolExecutor(1) as pool:
            served = pool.submit(bystander.collect, timeout=120)
            while not served.done():
                collect(stolen)
        note("bystander", code=served.result())
        collect(stolen)
        hold(2, nodes.dead([nodes.dice.choice(AUTHORITY)]))
        collect(stolen)
        for verb, name, words in requests:
            insist(*words)
            note("barred", device=name, since=since, cause="outage")
            note(f"{verb}_committed", devices=[name])
    collect(stolen)
    note("resume_asked", devices=[suspended.name])
    insist("resume", "--device", suspended.name, "--yes")
    note("resume_committed", devices=[suspended.name])


def play(dice: Random) -> None:
    nodes, hub = Nodes(dice), Hub(dice)
    phones = [Phone(f"phone{n}", dice, wss=n % 2 == 0) for n in range(4)]
    trackers = [Tracker(f"tracker{n}", dice) for n in range(4)]
    sleepers = [Phone(f"sleeper{n}", dice, wss=n % 3 > 0) for n in range(25)]
    bystander, stolen, leaving = sleepers[0], sleepers[1:13], sleepers[13:]
    field = [*phones, *trackers, *sleepers]
    post = Gateway("post", dice, 7471, [it.name for it in field], failover=False, consumers=["map", "archive"])
    missions = {f"staff{n}": f"unit {n // 50}" for n in range(CROWD)}
    Path("crowd.csv").write_text("device,mission\n" + "".join(f"{name},{it}\n" for name, it in missions.items()))
    insist("device", "import", "crowd.csv", "--new-mission", "*")
    insist("mission", "set", "everyone", "--members", "all", "--talk", "leads")
    for lead in (post, hub.lead):
        insist("device", "mark-server", lead.name)
        insist("mission", "join", "everyone", lead.name, "--lead")
    for user in (post, *hub.phones, *phones, *trackers):
        insist(*user.home, "recv")
    Path("tokens").write_text(f"{TOKEN}\n")
    fleet = load.start(dice, SECONDS, alerts=False)
    with Path("workload/devices.csv").open() as devices:
        missions |= {row["device"]: row["mission"] for row in csv.DictReader(devices)}
    missions |= {it.name: "field" for it in field} | {it.name: "base" for it in hub.members}
    roster, desk = Roster(dice, missions, leaving), Desk(dice, post)
    post.start()

    def outage() -> None:
        if stolen:
            steal_in_an_outage(nodes, roster, [stolen.pop() for _ in range(4)], bystander)

    def lose_the_leader() -> None:
        hub.is_changing.wait(60)
        time.sleep(dice.uniform(0, 1))
        hold(dice.choice([2, 12]), dice.choice([nodes.dead, nodes.paused])([nodes.leader]))

    def stories() -> Stories:
        own = {"phones are stolen in an outage": outage, "the leader fails amid a hub's parts": lose_the_leader}
        return nodes.stories_of_stand_ins() | own | {f"{title}, again": story for title, story in own.items()}

    steps: list[Step] = [*(partial(it.step, [["post"]]) for it in phones), *(it.roam for it in trackers)]
    under_faults(nodes, dice, stories, [*steps, post.step, desk.step, hub.step, roster.step])
    for tracker in trackers:
        tracker.collect(timeout=30)
        tracker.resend()
    collect_all([post], [*field, *hub.phones, *roster.joiners])
    roster.finish()
    desk.read_back([it.name for it in trackers])
    fleet.wait()
    hub.replace(nodes)
    search_disks(nodes, dice)
