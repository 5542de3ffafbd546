"""Phones that run commands, and programs behind gateways. They follow the manual, and are killed now and then."""

import base64
import hashlib
import itertools
import shutil
import socket
import threading
import time
from collections.abc import Sequence
from copy import copy
from pathlib import Path
from random import Random
from typing import Any
from urllib.parse import urlencode

from .common import Line, call, insist, must, note, now, run, spawn

MARKER = b"words of the trial"
STANDBY = Path("homes/standby")


def digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()[:32]


class Draft:
    def __init__(self, dice: Random, n: int, to: list[str], takes_file: bool = True) -> None:
        self.at, self.n, self.to = now(), n, to
        self.payload = MARKER + dice.randbytes(dice.choice([16, 300, 300, 40_000]))
        self.urgent, self.valid_s = dice.random() < 0.3, dice.choice([6, 15, *[86400] * 6])
        has_file = takes_file and dice.random() < 0.15
        self.file = MARKER + dice.randbytes(dice.choice([0, 50_000, 50_000, 2_500_000])) if has_file else b""
        self.mission = ""
        self.latest = ""
        self.ticket = ""
        self.id = ""


class User:
    def __init__(self, name: str, dice: Random, wss: bool = False, mission: str = "field", invite: str = "") -> None:
        self.name, self.dice, self.wss = name, Random(dice.random()), wss
        self.home = ["--home", f"homes/{name}", *["--wss"] * wss]
        self.numbers = itertools.count()
        insist(*self.home, "join", invite or must("device", "add", name, "--mission", mission)["invite"])

    def note_answer(self, draft: Draft, answer: Line, recipients: list[Line]) -> None:
        if draft.id:
            note("repeated", first=draft.id, id=answer["id"], by="ticket" if draft.ticket else "key")
        else:
            draft.id = answer["id"]
            sent = {"at": draft.at, "from": self.name, "to": draft.to, "n": draft.n, "mission": draft.mission}
            sent["expires_at"] = answer["expires_at"] * 1000
            marks = {"lane": "urgent" if draft.urgent else None, "latest": draft.latest}
            note("sent", sent | marks, id=draft.id, digest=digest(draft.payload))
            if draft.file:
                note("sent", sent, id=f"{draft.id}/file", digest=digest(draft.file), lane="bulk")
        note("accepted", id=draft.id, to=[it["to"] for it in recipients if it["state"] in ("accepted", "delivered")])

    def note_event(self, event: Line, file: bytes) -> None:
        ends = {"device": self.name, "from": event.get("from"), "wss": self.wss}
        match event.get("event"):
            case "bundle":
                marks = {mark: event.get(mark) for mark in ("id", "late", "urgent", "mission")}
                note("delivered", ends | marks, digest=digest(base64.b64decode(event["payload_base64"])))
            case "file":
                note("delivered", ends, id=f"{event['id']}/file", digest=digest(file), lane="bulk")
            case "file_skipped":
                note("skipped", ends, ids=[f"{event['id']}/file"], reason=event["state"], lane="bulk")
            case "skipped":
                note("skipped", ends | event)
            case "outcome":
                note("told", event)
            case "file_outcome":
                note("told", event, id=f"{event['id']}/file")
            case "revoked":
                note("heard_revoked", ends)


class Phone(User):
    def collect(self, may_die: bool = False, timeout: int = 4, follow: bool = False) -> int:
        asked_at = now()
        life = self.dice.uniform(0, 0.15) if may_die and self.dice.random() < 0.15 else 600
        options = ["--save", f"saved/{self.name}", "--timeout", timeout, *["--follow"] * follow]
        code, events = run(*self.home, "recv", *options, kill_after=life)
        note("session", device=self.name, since=asked_at, wss=self.wss, code=code)
        for event in events:
            path = Path(event["path"]) if event.get("event") == "file" else None
            self.note_event(event, path.read_bytes() if path else b"")
            if path:
                path.unlink()
            if event.get("event") == "caught_up":
                note("caught_up", device=self.name, asked_at=asked_at, wss=self.wss)
        if code == -9:
            note("killed", device=self.name)
        elif code not in (0, 3) and {"event": "revoked"} not in events:
            note("surprise", what=f"recv of {self.name} exited with {code}: {events[-1:]}")
        return code

    def draft(self, to: list[str]) -> Draft:
        return Draft(self.dice, next(self.numbers), to)

    def queue(self, draft: Draft, *words: object) -> None:
        """Runs a command that queues the draft. Some are killed first, and run again."""
        for life in [self.dice.uniform(0, 0.1)] * (self.dice.random() < 0.2) + [600]:
            code, lines = run(*self.home, *words, kill_after=life)
            for answer in (line for line in lines if "recipients" in line):
                self.note_answer(draft, answer, answer["recipients"])
        if not draft.id:
            note("surprise", what=f"{words[0]} of {self.name} exited with {code}: {lines}")

    def send(self, draft: Draft, way: Sequence[str] = ("--timeout", "4")) -> None:
        text, file = Path(f"{self.name}.text"), Path(f"{self.name}.bin")
        text.write_bytes(draft.payload)
        file.write_bytes(draft.file)
        words = ["send", "--idempotency-key", draft.n, "--valid-for", f"{draft.valid_s}s", *way]
        words += ["--urgent"] * draft.urgent + ["--attach", str(file)] * bool(draft.file)
        words += ["--latest", draft.latest] * bool(draft.latest)
        self.queue(draft, *words, "--to", *draft.to, "--file", text)

    def step(self, audiences: list[list[str]]) -> None:
        self.send(self.draft(self.dice.choice(audiences)))
        self.collect(may_die=True)
        time.sleep(self.dice.choice([0.3] * 15 + [12]))


class Tracker(Phone):
    """It writes text to `post` with no signal: values that replace each other, and reports that expire unsent."""

    def __init__(self, name: str, dice: Random) -> None:
        super().__init__(name, dice)
        self.drafts: dict[str, Draft] = {}
        # It does not listen, so as a proxy it refuses every connection.
        self.dead_end = socket.socket()
        self.dead_end.bind(("127.0.0.1", 0))
        self.no_signal = ["--proxy", f"http://127.0.0.1:{self.dead_end.getsockname()[1]}", "--timeout", "100ms"]

    def draft(self, to: list[str]) -> Draft:
        draft = super().draft(to)
        draft.payload = MARKER + self.dice.randbytes(16).hex().encode()
        return draft

    def roam(self) -> None:
        values: dict[str, Draft] = {}
        for key in self.dice.choices(["position", "battery", "", ""], k=self.dice.randint(2, 8)):
            draft = self.draft(["post"])
            draft.latest, draft.valid_s = key, self.dice.choice([6, 86400])
            self.send(draft, self.no_signal)
            self.drafts[draft.id] = draft
            if not key and draft.valid_s == 6:
                note("lapsed", id=draft.id)
            if key and key in values:
                note("replaced", id=values[key].id)
            values[key] = draft
        time.sleep(7)
        self.step([["post"]])
        self.resend()

    def resend(self) -> None:
        for unsent in run(*self.home, "unsent")[1]:
            if (old := self.drafts.get(unsent["id"])) and not old.latest:
                new = copy(old)
                new.at, new.n, new.id = now(), next(self.numbers), ""
                for _ in range(2):
                    self.queue(new, "resend", old.id, "--valid-for", "1d", "--timeout", 2)


class Gateway(User):
    """With `failover` it sends from tickets, and its standby takes over after each kill. Otherwise it uses keys.

    Of its `consumers`, the first is the application, and the others read seldom.
    """

    def __init__(
        self, name: str, dice: Random, port: int, members: list[str], failover: bool, consumers: Sequence[str] = ()
    ) -> None:
        super().__init__(name, dice)
        self.consumers, self.options = consumers, [word for it in consumers for word in ("--consumer", it)]
        note("consumers", device=name, names=consumers)
        self.port, self.members, self.failover = port, members, failover
        self.drafts: list[Draft] = []
        self.unanswered: list[Draft] = []
        self.accepted: set[str] = set()
        self.is_mortal = True
        must("mission", "join", "field", name, "--lead")
        if failover:
            must(*self.home, "settings", "--failover", "on")

    def start(self, is_takeover: bool = False) -> None:
        if self.failover and not is_takeover:
            shutil.copytree(f"homes/{self.name}", STANDBY)
        options = ["--listen", f"127.0.0.1:{self.port}", "--token-file", "tokens", *self.options]
        process = self.process = spawn(f"{self.name}.log", *self.home, "gateway", *options)
        if not is_takeover:
            timer = threading.Timer(self.dice.uniform(15, 50), lambda: process.kill() if self.is_mortal else None)
            timer.daemon = True
            timer.start()

    def renew_standby(self) -> None:
        """After a takeover, once the server is back in service."""
        if self.failover and not STANDBY.exists() and self.drafts[-1].id in self.accepted:
            self.process.terminate()
            self.process.wait()
            self.start()

    def recover(self) -> None:
        time.sleep(0.2)
        if self.process.poll() is None:
            return
        if self.process.returncode != -9:
            raise RuntimeError(f"the gateway of {self.name} exited with {self.process.returncode}")
        note("killed", device=self.name, takeover=self.failover)
        if self.failover:
            shutil.rmtree(f"homes/{self.name}")
            STANDBY.rename(f"homes/{self.name}")
            self.unanswered = [it for it in self.drafts if it.id not in self.accepted or it in self.drafts[-10:]]
        self.start(is_takeover=self.failover)

    def ask(self, path: str, body: Line | bytes | None = None, key: str = "") -> Any:
        status, answer = call(self.port, path, body, key)
        if status == 429 or status >= 500:
            raise ConnectionError(answer)
        if status >= 400 and answer["code"] != "expired":
            raise RuntimeError(f"{self.name} answers {path} with {status}: {answer}")
        return answer

    def submit(self, draft: Draft) -> None:
        content = {"payload_base64": base64.b64encode(draft.payload).decode()}
        terms: Line = {"mission": draft.mission} if draft.mission else {"to": draft.to}
        terms |= content | {"urgent": draft.urgent, "valid_for_seconds": draft.valid_s}
        if self.failover:
            if not draft.ticket:
                ticket = self.ask("/v1/tickets", terms)
                self.note_answer(draft, ticket, [])
                draft.ticket = ticket["ticket"]
            answer = self.ask("/v1/bundles?wait=1", content | {"ticket": draft.ticket})
        else:
            if draft.file:
                terms["files"] = [self.ask("/v1/uploads?name=map.bin&type=image/png", draft.file)["upload"]]
            answer = self.ask("/v1/bundles?wait=1", terms, key=str(draft.n))
        if "id" in answer:
            recipients = self.ask(f"/v1/bundles/{answer['id']}/recipients")["recipients"]
            self.note_answer(draft, answer, recipients)
            if recipients and all(it["state"] != "queued" for it in recipients):
                self.accepted.add(draft.id)

    def cancel(self, draft: Draft) -> None:
        to = self.dice.choice(draft.to)
        note("cancel_asked", id=draft.id, to=to)
        for state in self.ask(f"/v1/bundles/{draft.id}/cancel?wait=1&to={to}", b"")["answers"]:
            note("cancel_answered", id=draft.id, to=to, state=state)

    def consume_as(self, consumer: str, wait: int) -> bool:
        """Whether there may be more."""
        named = {"consumer": consumer} if consumer else {}
        answer = self.ask(f"/v1/events?{urlencode(named | {'wait': str(wait)})}")
        for event in answer["events"]:
            file = self.ask(event["path"]) if event["event"] == "file" else b""
            if consumer not in self.consumers[1:]:
                self.note_event(event, file)
            if consumer and event["event"] in ("bundle", "file"):
                content = file or base64.b64decode(event.get("payload_base64", ""))
                names = {"id": event["id"] + "/file" * (event["event"] == "file"), "device": self.name}
                note("consumed", names | named, event_id=event["event_id"], digest=digest(content))
        if answer["events"]:
            self.ask("/v1/confirm", named | {"number": answer["events"][-1]["number"]})
        return bool(answer["events"] or answer.get("delayed"))

    def consume(self, wait: int = 0) -> bool:
        first, *others = self.consumers or [""]
        readers = [first, *(it for it in others if wait or self.dice.random() < 0.05)]
        return sum(self.consume_as(it, wait) for it in readers) > 0

    def flush(self) -> None:
        while self.unanswered:
            self.submit(self.unanswered[0])
            self.unanswered.pop(0)

    def step(self) -> None:
        try:
            self.flush()
            is_order = self.dice.random() < 0.15
            to = self.members if is_order else self.dice.sample(self.members, 6)
            draft = Draft(self.dice, next(self.numbers), to, takes_file=not self.failover)
            draft.mission = "field" * is_order
            self.drafts.append(draft)
            self.unanswered += [draft] * self.dice.choice([1, 1, 1, 2])
            self.flush()
            if not is_order and draft.id and self.dice.random() < 0.15:
                self.cancel(draft)
            self.consume()
            self.renew_standby()
            time.sleep(0.1)
        except OSError:
            self.recover()

    def finish(self) -> None:
        self.is_mortal = False
        # A repeat for a recipient who is cut off waits for a second.
        deadline = time.monotonic() + 60 + len(self.unanswered)
        while time.monotonic() < deadline:
            try:
                self.flush()
                if not self.consume(wait=4):
                    return
            except OSError:
                self.recover()
        note("surprise", what=f"the gateway of {self.name} does not catch up")
