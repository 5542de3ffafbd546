// A browser with a profile of its own, behind a proxy that stands for its radio.

import { createHash, X509Certificate } from "node:crypto";
import { once } from "node:events";
import http from "node:http";
import net from "node:net";
import { chromium } from "playwright-core";

export const PASSPHRASE = "four tired field workers";
const PATIENCE_MS = 90_000;

export class Phone {
  isOnline = true;
  /** It loses its signal after so many more, in both directions. */
  bytesLeft = Infinity;
  /** What the page has thrown and not caught. */
  errors = [];
  #sockets = new Set();

  constructor(profile, site, certificate, options = {}) {
    Object.assign(this, { profile, site, certificate, options });
    this.radio = http.createServer((_, answer) => answer.destroy());
    this.radio.on("connect", ({ url }, near) => this.#tunnel(url.split(":"), near)).listen(0, "127.0.0.1");
  }

  /** It reaches only this machine, whatever the browser asks for. */
  #tunnel([host, port], near) {
    if (!this.isOnline || !["127.0.0.1", "localhost"].includes(host)) return near.destroy();
    const far = net.connect({ port, host: "127.0.0.1", noDelay: true }, () => {
      near.write("HTTP/1.1 200 OK\r\n\r\n");
      near.pipe(far).pipe(near);
      for (const socket of [near, far]) socket.on("data", ({ length }) => this.#count(length));
    });
    const end = () => [near, far].forEach((socket) => socket.destroy());
    for (const socket of [near, far]) this.#sockets.add(socket.on("error", end));
  }

  #count(bytes) {
    if ((this.bytesLeft -= bytes) < 0) this.setOnline(false);
  }

  setOnline(isOnline) {
    this.isOnline = isOnline;
    if (!isOnline) this.#sockets.forEach((socket) => socket.destroy());
  }

  /** As a phone's system tells its browser. */
  async comeOnline(bytes = Infinity) {
    this.bytesLeft = bytes;
    this.setOnline(true);
    await this.page.evaluate(() => dispatchEvent(new Event("online")));
  }

  async start(url = this.site.url) {
    if (!this.radio.listening) await once(this.radio, "listening");
    const key = new X509Certificate(this.certificate).publicKey.export({ type: "spki", format: "der" });
    const trust = `--ignore-certificate-errors-spki-list=${createHash("sha256").update(key).digest("base64")}`;
    this.context = await chromium.launchPersistentContext(this.profile, {
      executablePath: process.env.CHROMIUM,
      proxy: { server: `http://127.0.0.1:${this.radio.address().port}`, bypass: "<-loopback>" },
      viewport: { width: 360, height: 720 },
      locale: "en-GB",
      ...this.options,
      args: [trust, ...(this.options.args ?? [])],
    });
    this.context.setDefaultTimeout(PATIENCE_MS);
    this.context.on("weberror", (failure) => this.errors.push(failure.error()));
    [this.page] = this.context.pages();
    await this.page.goto(url);
    return this;
  }

  async kill() {
    const session = await this.context.browser().newBrowserCDPSession();
    const { processInfo } = await session.send("SystemInfo.getProcessInfo");
    const closed = this.context.waitForEvent("close");
    // The browser leads a process group, which has its helpers.
    process.kill(-processInfo.find(({ type }) => type === "browser").id, "SIGKILL");
    await closed;
  }

  async close() {
    await this.context?.close();
    this.setOnline(false);
    this.radio.close();
  }

  async devTools(method, parameters) {
    this.page.session ??= await this.context.newCDPSession(this.page);
    return this.page.session.send(method, parameters);
  }

  tap(name) {
    return this.page.getByRole("button", { name, exact: true }).click();
  }

  /** Names stand between invisible marks, which this passes over. */
  text(words) {
    const parts = [...words].map((letter) => letter.replace(/[\\^$.*+?()[\]{}|]/, "\\$&"));
    return this.page.getByText(new RegExp(parts.join("[\u2068\u2069]?"))).filter({ visible: true });
  }

  sees(words) {
    return this.text(words).first().waitFor();
  }

  async join() {
    await this.page.getByLabel("Choose a passphrase").fill(PASSPHRASE);
    await this.tap("Join");
  }

  async unlock(passphrase = PASSPHRASE) {
    await this.page.locator("[type=password]").fill(passphrase);
    await this.page.keyboard.press("Enter");
  }

  async open(name) {
    if (await this.page.locator(".has-open").count()) await this.page.goBack();
    await this.page.locator(".row .name", { hasText: `\u2068${name}\u2069` }).click();
    await this.page.getByRole("log").waitFor();
  }

  async write(text, { asksAck } = {}) {
    await this.page.locator("textarea").fill(text);
    if (asksAck) await this.page.getByRole("checkbox").check();
    await this.page.locator(".composer .main").click();
    await this.page.locator(".own .text", { hasText: text }).or(this.page.getByRole("alert")).first().waitFor();
  }

  /** Takes contents by their names. */
  async attach(files) {
    const [chooser] = await Promise.all([this.page.waitForEvent("filechooser"), this.tap("Add photos or files")]);
    await chooser.setFiles(Object.entries(files).map(([name, buffer]) => ({ name, mimeType: "", buffer })));
  }

  /** The button that calls for help, for as long as that takes. */
  async holdForSos() {
    await this.page.locator(".hold").hover();
    await this.page.mouse.down();
    await this.page.getByRole("dialog").waitFor({ state: "detached" });
    await this.page.mouse.up();
  }

  /** Chooses a time that the settings do not offer, since no test can wait for days. */
  async chooseSeconds(label, seconds) {
    const select = this.page.getByLabel(label);
    await select.evaluate((it, value) => it.add(new Option("", value)), seconds);
    await select.selectOption(String(seconds));
  }

  messages() {
    return this.page.locator("article .text").allTextContents();
  }

  /** The store's two files, in Latin-1. */
  files() {
    return this.page.evaluate(async () => {
      const contents = [];
      for await (const handle of (await navigator.storage.getDirectory()).values()) {
        contents.push(new TextDecoder("latin1").decode(await (await handle.getFile()).arrayBuffer()));
      }
      return contents;
    });
  }
}
