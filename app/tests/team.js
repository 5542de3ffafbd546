// One test's share of a cluster: a mission, its desk on the command line, a server of the app, and phones.

import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { serveApp, TARGET } from "../tools/local.js";
import { Phone } from "./phone.js";

export class Team {
  phones = [];
  servers = [];

  /** Every name ends in `suffix`, which keeps teams apart. */
  static async start(cluster, suffix, [mission, desk] = ["ridge", "hq"]) {
    const team = Object.assign(new Team(), { cluster, suffix, mission: mission + suffix, hq: desk + suffix });
    team.site = await serveApp("127.0.0.1", cluster.tls);
    // A passkey needs a name.
    team.site.url = team.site.url.replace("127.0.0.1", "localhost");
    await team.desk("join", (await team.invite(desk)).invite);
    await team.admin("mission", "set", team.mission, "--talk", "all");
    return team;
  }

  async admin(...words) {
    const { stdout } = await this.cluster.run("--json", "--timeout", "60s", ...words);
    return stdout
      .split("\n")
      .filter(Boolean)
      .map((line) => JSON.parse(line));
  }

  desk(...words) {
    return this.admin("--home", this.hq, ...words);
  }

  /** The bundles that have come for the desk since it last asked. */
  async mail() {
    const bundles = (await this.desk("recv")).filter(({ event }) => event === "bundle");
    return bundles.map((bundle) => ({ ...bundle, text: String(Buffer.from(bundle.payload_base64, "base64")) }));
  }

  /** Takes contents by their names. */
  sendFiles(phone, text, files) {
    const folder = fs.mkdtempSync(`${this.cluster.dir}/out-`);
    Object.entries(files).forEach(([name, bytes]) => fs.writeFileSync(`${folder}/${name}`, bytes));
    return this.desk(
      "send",
      "--to",
      phone.name,
      "--attach",
      ...Object.keys(files).map((it) => `${folder}/${it}`),
      "--",
      text,
    );
  }

  /** The files that have come for the desk, by their names. */
  async savedFiles() {
    const files = (await this.desk("recv", "--save", `in${this.suffix}`)).filter(({ event }) => event === "file");
    return Object.fromEntries(files.map(({ name, path }) => [name, fs.readFileSync(`${this.cluster.dir}/${path}`)]));
  }

  async invite(name) {
    return (
      await this.admin("device", "add", name + this.suffix, "--mission", this.mission, "--app", this.site.url)
    )[0];
  }

  /** It has not started yet. */
  phone(name, options) {
    const phone = new Phone(
      `${this.cluster.dir}/browser-${name}${this.suffix}`,
      this.site,
      this.cluster.tls.cert,
      options,
    );
    this.phones.push(Object.assign(phone, { name: name + this.suffix }));
    return phone;
  }

  /** A phone that has joined. It and the desk know of each other. */
  async member(name, options) {
    const phone = await this.phone(name, options).start((await this.invite(name)).link);
    await phone.join();
    await phone.sees(this.hq);
    await phone.sees("Up to date.");
    await this.awaitContact(this.hq, phone.name);
    return phone;
  }

  /** From now on phones load the app from `postern app`, as the package serves it. */
  async useAppServer(...options) {
    const url = await this.#serve("app", "--dir", `${TARGET}/app`, ...this.#tls(), ...options);
    this.site.url = `${url.replace("127.0.0.1", "localhost")}/`;
  }

  /** Puts the duty desk in the place of the command. Returns the browser of the officer Dana, who has logged in. */
  async startDutyDesk() {
    const [tokens, key, dir] = ["tokens", "key", "history"].map((name) => `${this.cluster.dir}/${name}${this.suffix}`);
    for (const file of [tokens, key]) fs.writeFileSync(file, randomBytes(32).toString("hex"), { mode: 0o600 });
    const [{ token }] = await this.admin("desk", "officer", "add", "Dana", "--dir", dir);
    const gateway = await this.#serve("--home", this.hq, "gateway", "--token-file", tokens, "--consumer", "desk");
    const url = await this.#serve(
      "desk",
      "--dir",
      dir,
      ...this.#tls(),
      "--key-file",
      key,
      "--gateway",
      gateway,
      "--token-file",
      tokens,
    );
    const dana = await this.phone("dana", { viewport: { width: 1280, height: 800 } }).start(url);
    await dana.page.locator("input.name").fill("Dana");
    await dana.page.locator("input.token").fill(token);
    await dana.tap("Log in");
    await dana.sees("Live");
    return dana;
  }

  #tls() {
    return ["--tls-cert", `${this.cluster.dir}/cluster/wss.crt`, "--tls-key", `${this.cluster.dir}/cluster/wss.key`];
  }

  async #serve(...words) {
    const server = await this.cluster.serve(...words, "--listen", "127.0.0.1:0");
    this.servers.push(server);
    return server.url;
  }

  async awaitContact(home, name) {
    while (!(await this.admin("--home", home, "contacts")).some((it) => it.name === name && it.joined));
  }

  async stop() {
    await Promise.all(this.phones.map((phone) => phone.close()));
    await Promise.all(this.servers.map((server) => server.stop()));
    this.site.stop();
    assert.deepEqual(
      this.phones.flatMap((phone) => phone.errors),
      [],
    );
  }
}
