"""The gateway and the admin API, as their callers see them."""

import http.client
import json
import time
from collections.abc import Mapping
from typing import Any

from .command import Record, need
from .network import Network
from .nodes import host_and_port

TOKEN = "0123456789abcdef" * 2


class Caller:
    def __init__(self, net: Network, address: str, token: str = TOKEN) -> None:
        self.net, self.address, self.token = net, address, token

    def open(
        self, path: str, body: Any = None, headers: Mapping[str, str] = {}, via: str | None = None, timeout: float = 120
    ) -> http.client.HTTPResponse:
        """With a body it is a POST. `via` is a proxy's address. The connection lasts as long as the network."""
        link = self._ask(path, body, headers, via, timeout)
        self.net.cleanups.callback(link.close)
        return link.getresponse()

    def _ask(
        self, path: str, body: Any, headers: Mapping[str, str], via: str | None = None, timeout: float = 120
    ) -> http.client.HTTPConnection:
        link = http.client.HTTPConnection(*host_and_port(via or self.address), timeout=timeout)
        sent = {"Authorization": f"Bearer {self.token}"}
        if isinstance(body, dict):
            body, sent["Content-Type"] = json.dumps(body), "application/json"
        link.request("GET" if body is None else "POST", path, body, sent | dict(headers))
        return link

    def raw(self, path: str, body: Any = None, headers: Mapping[str, str] = {}) -> tuple[int, bytes]:
        link = self._ask(path, body, headers)
        try:
            answer = link.getresponse()
            return answer.status, answer.read()
        finally:
            link.close()

    def call(self, path: str, body: Any = None, headers: Mapping[str, str] = {}) -> tuple[int, Record]:
        status, text = self.raw(path, body, headers)
        print(f"{path}: {status} {text.decode()[:700]}")
        return status, json.loads(text or "{}")

    def must(self, path: str, body: Any = None, headers: Mapping[str, str] = {}) -> Record:
        status, answer = self.call(path, body, headers)
        need(status == 200, answer)
        return answer


class Server(Caller):
    """`postern gateway` for a device, or without one `postern admin-api`."""

    def __init__(self, net: Network, device: str | None = None, *options: object) -> None:
        super().__init__(net, net.address())
        self.device, self.tokens = device, net.root / "tokens"
        self.tokens.touch(0o600)
        self.tokens.write_text(TOKEN + "\n")
        self.options = ("--listen", self.address, "--token-file", self.tokens, *options)
        self.start()

    def start(self) -> None:
        net, device = self.net, self.device
        words = ("--home", net.home(device), "gateway") if device else ("--admin", net.admin, "admin-api")
        self.process = net.spawn(device or "operator", net.nodes.program, "--json", *words, *self.options)
        need(self.process.stdout and b'"url"' in self.process.stdout.readline(), "the server did not start")

    def kill(self) -> None:
        self.process.kill()
        self.process.wait()

    def crash_and_restart(self) -> None:
        self.kill()
        self.start()


class Gateway(Server):
    def prepare(self, text: str, **terms: object) -> tuple[str, Record]:
        """Gives the bundle's id, and the request that sends it."""
        made = self.must("/v1/tickets", {"message": {"text": text}, **terms})
        return made["id"], {"ticket": made["ticket"], "message": {"text": text}}

    def consume(self, seconds: float) -> list[Record]:
        """Reads and confirms events for so long."""
        taken: list[Record] = []
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            if events := self.must("/v1/events?wait=1")["events"]:
                taken += events
                self.must("/v1/confirm", {"number": events[-1]["number"]})
        return taken


def desk_with_standby(net: Network, *phones: str) -> None:
    """The folders `desk` and `standby`, as docs/dispatch.md makes them."""
    net.team("desk", *phones)
    net.dev("desk", "settings", "--failover", "on")
    net.copy("desk", "standby")
