"""A second browser, for what only it does."""

import json
import shutil
import socket
import subprocess
from typing import Any

from .command import need, wait_for
from .network import Network


class Firefox:
    """Driven through Marionette, its own protocol for tests."""

    def __init__(self, net: Network, preferences: dict[str, object]) -> None:
        need(shutil.which("firefox-esr"), "there is no firefox-esr on the PATH")
        profile = net.root / "firefox"
        profile.mkdir()
        settings = {"marionette.port": 0, "network.proxy.type": 0, **preferences}.items()
        (profile / "user.js").write_text("".join(f"user_pref({json.dumps(it)[1:-1]});\n" for it in settings))
        net.spawn("firefox", "firefox-esr", "--headless", "--marionette", "--profile", profile, out=subprocess.DEVNULL)
        port = profile / "MarionetteActivePort"
        need(wait_for(lambda: port.exists() and port.read_text(), 60), "Firefox did not start")
        self.link = socket.create_connection(("127.0.0.1", int(port.read_text()))).makefile("rwb")
        self._read()
        self.ask("NewSession", acceptInsecureCerts=True, timeouts={"implicit": 60_000})

    def _read(self) -> Any:
        length = b""
        while (digit := self.link.read(1)).isdigit():
            length += digit
        return json.loads(self.link.read(int(length)))

    def ask(self, command: str, **parameters: object) -> Any:
        text = json.dumps([0, 1, f"WebDriver:{command}", parameters])
        self.link.write(f"{len(text)}:{text}".encode())
        self.link.flush()
        _, _, error, result = self._read()
        need(not error, error)
        return result.get("value")

    def find(self, xpath: str) -> Any:
        return next(iter(self.ask("FindElement", using="xpath", value=xpath).values()))

    def click(self, xpath: str) -> None:
        self.ask("ElementClick", id=self.find(xpath))

    def type(self, xpath: str, text: str) -> None:
        self.ask("ElementSendKeys", id=self.find(xpath), text=text)
