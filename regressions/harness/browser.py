"""A phone that is the app in Chromium."""

import base64
import contextlib
import functools
import hashlib
import json
import os
import re
import shutil
import signal
import subprocess
from collections.abc import Callable
from http.server import SimpleHTTPRequestHandler
from pathlib import Path
from typing import Any

from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from .command import ROOT, SetUpFailed, need, wait_for
from .links import Proxy
from .network import Network
from .web import certificate_files, network_with_certificates, serve

PASSPHRASE = "four tired field workers"
PLAYWRIGHT = ROOT / "app/node_modules/playwright-core"
DRIVER = """
const { chromium } = require(process.argv[1]);
(async () => {
  const it = {};
  for await (const line of require("readline").createInterface({ input: process.stdin })) {
    const run = new (async () => {}).constructor("chromium", "it", "context", "page", "require", JSON.parse(line));
    const answer = await run(chromium, it, it.context, it.page, require)
      .then((value) => ({ value }), (e) => ({ error: `${e}` }));
    console.log(JSON.stringify(answer));
  }
})();
"""


class Quiet(SimpleHTTPRequestHandler):
    def log_message(self, *_: object) -> None:
        pass


def pin(net: Network) -> str:
    key = x509.load_pem_x509_certificate(certificate_files(net)[0].read_bytes()).public_key()
    return base64.b64encode(
        hashlib.sha256(key.public_bytes(Encoding.DER, PublicFormat.SubjectPublicKeyInfo)).digest()
    ).decode()


class Phone:
    """It needs Chromium, and `npm ci` in app/. `paths` are its ways to the nodes, and it reaches nothing else."""

    def __init__(self, net: Network, name: str = "ana", path: Callable[[str], Proxy] = Proxy) -> None:
        self.program = os.environ.get("CHROMIUM") or shutil.which("chromium")
        need(self.program, "there is no Chromium")
        need(PLAYWRIGHT.exists(), "run `npm ci` in app/")
        self.net, self.name, self.profile = net, name, net.root / f"chromium-{name}"
        self.pid: int | None = None
        files = functools.partial(Quiet, directory=os.environ["POSTERN_APP"])
        self.site = serve(net, files, certificate_files(net))
        self.url = f"https://127.0.0.1:{self.site.server_port}/"
        self.paths = {node.address: path(node.address) for node in net.nodes.values()}
        self.driver: subprocess.Popen[bytes] | None = None
        net.cleanups.callback(self._end)

    def _end(self) -> None:
        self.signal(signal.SIGKILL)
        if self.driver and self.driver.stdin:
            self.driver.stdin.close()
            with contextlib.suppress(subprocess.TimeoutExpired):
                self.driver.wait(5)
        self.driver = self.pid = None

    def run(self, script: str, *values: object) -> Any:
        """The body of an async function, which has Playwright's `context` and `page`, and the values as `$`."""
        if not (self.driver and self.driver.stdin and self.driver.stdout):
            raise SetUpFailed("the browser does not run")
        self.driver.stdin.write(json.dumps(f"const $ = {json.dumps(values)}; {script}").encode() + b"\n")
        self.driver.stdin.flush()
        answer = json.loads(self.driver.stdout.readline() or '{"error": "the browser has ended"}')
        need("error" not in answer, answer)
        return answer.get("value")

    def start(self, place: str = "") -> None:
        rules = [f"MAP {address} {it.address}" for address, it in self.paths.items()]
        arguments = [
            "--no-proxy-server",
            f"--ignore-certificate-errors-spki-list={pin(self.net)}",
            f"--host-resolver-rules={', '.join([*rules, 'MAP * ~NOTFOUND', 'EXCLUDE 127.0.0.1'])}",
        ]
        screen = {"viewport": {"width": 360, "height": 720}, "locale": "en-GB", "timezoneId": "UTC"}
        self.driver = self.net.spawn(self.name, "node", "-e", DRIVER, PLAYWRIGHT)
        self.pid = self.run(
            """
            it.context = await chromium.launchPersistentContext($[0], $[1]);
            it.context.setDefaultTimeout(60000);
            [it.page] = it.context.pages();
            const session = await it.context.browser().newBrowserCDPSession();
            return (await session.send("SystemInfo.getProcessInfo")).processInfo.find((p) => p.type == "browser").id;
            """,
            str(self.profile),
            {"executablePath": self.program, "args": arguments, **screen},
        )
        self.run("await page.goto($[0])", self.url + place)

    def keep_data(self) -> None:
        """As for an installed app. Otherwise Chromium deletes its data once a full disk fails one of its writes."""
        durable = {"durable_storage": {f"{self.url.rstrip('/')},*": {"setting": 1}}}
        (self.profile / "Default").mkdir(parents=True, exist_ok=True)
        settings = {"profile": {"content_settings": {"exceptions": durable}}}
        (self.profile / "Default/Preferences").write_text(json.dumps(settings))

    def signal(self, number: int) -> None:
        """To all of the browser's processes."""
        if self.pid:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(self.pid, number)

    def kill(self) -> None:
        self._end()

    def close(self) -> None:
        self.run("await context.close()")
        self._end()

    def join(self, invite: str, page: str = "") -> None:
        self.start(f"{page}#{invite}")
        self.run("await page.getByLabel('Choose a passphrase').fill($[0])", PASSPHRASE)
        self.tap("Join")

    def enrol(self, page: str = "") -> None:
        self.join(self.net.invite(self.name), page)
        self.expect("Up to date.")

    def unlock(self) -> None:
        self.run("await page.locator('[type=password]').fill($[0]); await page.keyboard.press('Enter')", PASSPHRASE)

    def lock(self) -> None:
        self.back()
        self.tap("Settings")
        self.tap("Lock now")
        self.expect("Postern is locked")

    def go_offline(self) -> None:
        for path in self.paths.values():
            path.cut()

    def come_online(self) -> None:
        for path in self.paths.values():
            path.mend()
        if self.driver:
            self.run("await page.evaluate(() => dispatchEvent(new Event('online')))")

    def tap(self, name: str) -> None:
        self.run("await page.getByRole('button', { name: $[0], exact: true }).last().click()", name)

    def text(self, where: str = "body") -> str:
        """Without the invisible marks around names."""
        parts = self.run("return page.locator($[0]).allInnerTexts()", where)
        return re.sub("[\u2068\u2069]", "", "\n".join(parts))

    def shows(self, words: str, seconds: float = 20, where: str = "body") -> bool:
        return wait_for(lambda: words in self.text(where), seconds, 0.1)

    def expect(self, words: str, seconds: float = 60) -> None:
        if not self.shows(words, seconds):
            need(False, f"no {words!r} in {self.text()[-1500:]!r}")

    def in_sight(self) -> list[str]:
        """The texts that are on the screen, and that nothing covers."""
        parts = self.run("""
            return page.evaluate(() => {
              const walker = document.createTreeWalker(document.body, NodeFilter.SHOW_TEXT), texts = [];
              while (walker.nextNode()) {
                const range = new Range(), node = walker.currentNode;
                range.selectNode(node);
                const isTop = ({ x, y, width, height }) =>
                  width > 1 && document.elementFromPoint(x + width / 2, y + height / 2) === node.parentElement;
                if ([...range.getClientRects()].some(isTop)) texts.push(node.data);
              }
              return texts;
            });
        """)
        return [re.sub("[\u2068\u2069]", "", part) for part in parts]

    def rows(self) -> list[str]:
        return self.text(".row .name").split("\n")

    def back(self) -> None:
        self.run("""
            const back = page.getByRole("button", { name: "Back", exact: true });
            if (await page.locator(".has-open").count()) await back.click();
            await page.getByRole("navigation").waitFor();
        """)

    def open(self, name: str) -> None:
        self.back()
        self.run(
            "await page.locator('.row .name', { hasText: $[0] }).click(); await page.getByRole('log').waitFor()",
            f"\u2068{name}\u2069",
        )

    def delete_conversation(self, also_unread: bool = False) -> None:
        self.tap("About this conversation")
        self.tap("Delete this conversation")
        if also_unread:
            self.run("await page.getByLabel('Also delete unread').check()")
        self.tap("Delete")
        self.run("await page.getByRole('navigation').waitFor()")

    def type(self, text: str) -> None:
        self.run("await page.locator('textarea').fill($[0])", text)

    def attach(self, *files: Path) -> None:
        self.run("await page.locator('[type=file]').setInputFiles($)", *map(str, files))

    def write(self, text: str) -> None:
        """Returns once the conversation shows it, or the app has refused it."""
        self.type(text)
        self.tap("Send")
        self.run(
            "await page.locator('.own .text', { hasText: $[0] }).or(page.getByRole('alert')).first().waitFor()",
            text[:100],
        )

    def messages(self) -> Any:
        return self.run("return page.locator('article .text').allTextContents()")


def team(
    deploy: Callable[..., Network], *desks: str, talk: str = "all", prepare: Callable[[Phone], object] | None = None
) -> tuple[Network, Phone]:
    """The mission `ridge`, with the desk `hq` as its lead, further desks, and `ana` in the app."""
    net = network_with_certificates(deploy)
    net.add("hq", *desks)
    net.op("mission", "join", "ridge", "hq", "--lead")
    net.op("mission", "set", "ridge", "--talk", talk)
    ana = Phone(net)
    if prepare:
        prepare(ana)
    ana.enrol()
    ana.run("await page.evaluate(() => navigator.serviceWorker.ready.then(() => {}))")

    def knows(desk: str) -> bool:
        return any(it["name"] == "ana" and it["joined"] for it in net.dev(desk, "contacts").records)

    for desk in ("hq", *desks) if talk == "all" else ("hq",):
        need(wait_for(functools.partial(knows, desk), 30), f"{desk} does not know of ana")
    return net, ana
