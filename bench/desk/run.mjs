// Times the duty desk's pages in Chromium, with a large fleet and a long history. It fails on any wrong answer.
//
//   npm ci --prefix app && node bench/desk/run.mjs target/release/postern [--phones 40000] [--messages 1000000] [--seed N]
//
// A stand-in gateway fills the history. Last, reports come through real relays and a real gateway with as many contacts.

import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs, promisify } from "node:util";
import { chromium } from "../../app/node_modules/playwright-core/index.mjs";
import { standIn } from "./gateway.mjs";

const defaults = { phones: "40000", messages: "1000000", seed: String(Date.now() % 1e6) };
const options = Object.fromEntries(Object.entries(defaults).map(([name, value]) => [name, { type: "string", default: value }]));
const { values, positionals } = parseArgs({ options, allowPositionals: true });
const [PHONES, MESSAGES, POSTERN] = [Number(values.phones), Number(values.messages), path.resolve(positionals[0])];
const [MISSION_ORDERS, FLEET_ORDERS, REPEATS, REPORTS] = [MESSAGES / 500, 40, 5, 40];
const WORDS = [
  "the road bridge water truck camp north south is open closed need fuel at we have arrived people clinic rain".split(" "),
  "la route pont eau camion école fermée ouverte besoin carburant nous sommes arrivés dépôt pluie blessés".split(" "),
  "الطريق الجسر ماء شاحنة المخيم شمال جنوب مفتوح مغلق نحتاج وقود وصلنا العيادة مطر".split(" "),
];

let state = Number(values.seed) + 1;
const random = () => (state = (state * 48_271) % 2_147_483_647) / 2_147_483_647;
// A tenth of the phones write nearly half of the reports.
const busy = (list) => list[Math.floor(random() ** 3 * list.length)];
const contacts = Array.from({ length: PHONES }, (_, n) => ({ name: `phone-${n + 1e5}`, missions: [`mission-${1e4 + Math.floor(n / 33)}`], joined: true }));
const sentence = (words = busy(WORDS)) => Array.from({ length: 4 + random() * 30 }, () => busy(words)).join(" ");
const position = () => ({ lat: 12 + 4 * random() * random(), lon: 28 + 6 * random() });

const dir = fs.mkdtempSync(path.join(os.tmpdir(), "postern-desk-"));
const env = { ...process.env, POSTERN_ADMIN: "net/admin.toml", RUNTIME_DIRECTORY: dir, POSTERN_LOG: "error" };
const children = [];
process.on("exit", () => (children.forEach((child) => child.kill("SIGKILL")), fs.rmSync(dir, { recursive: true, force: true, maxRetries: 9 })));
const words = (line) => ["--json", "--timeout", "120s", ...line.split(" ")];
const postern = async (line) => (await promisify(execFile)(POSTERN, words(line), { cwd: dir, env, maxBuffer: Infinity })).stdout;

async function serve(line) {
  const child = spawn(POSTERN, words(line), { cwd: dir, env, stdio: ["ignore", "pipe", "inherit"] });
  children.push(child);
  return Object.assign(child, JSON.parse((await once(child.stdout, "data"))[0]));
}

async function until(holds) {
  while (!(await holds())) await sleep(20);
}

async function timed(job) {
  const began = performance.now();
  await job();
  return Math.round(performance.now() - began);
}

const spread = (ms) => ({ median_ms: ms.sort((a, b) => a - b)[ms.length >> 1], worst_ms: ms.at(-1) });
const print = (what, figures) => console.log(JSON.stringify({ what, ...figures }));
const startDesk = (url) => serve(`desk --listen 127.0.0.1:0 --dir desk --key-file key --token-file token --gateway ${url}`);

for (const name of ["key", "token"]) fs.writeFileSync(`${dir}/${name}`, "5a".repeat(32), { mode: 0o600 });
const officer = JSON.parse(await postern("desk officer add Dana --dir desk"));
const gateway = await standIn(contacts);
let desk = await startDesk(gateway.url);
let login = "";

async function call(path, body) {
  const headers = { authorization: `Bearer ${login}` };
  const answer = await fetch(desk.url + path, { method: body ? "POST" : "GET", body: JSON.stringify(body), headers });
  assert.equal(answer.status, 200, path);
  return answer.json();
}

async function fill() {
  login = (await call("/v1/login", officer)).token;
  await until(async () => (await call("/v1/missions")).people === PHONES);
  const order = (to, text) => call("/v1/orders", { key: text, to, text, ask_ack: true, valid_for_seconds: 86_400 });
  gateway.receive(contacts[0].name, { text: "a needle in the oldest report" });
  for (let n = 1; n < MESSAGES; n++) {
    const from = n <= PHONES ? contacts[n - 1] : busy(contacts);
    gateway.receive(from.name, n <= PHONES || random() < 0.2 ? { position: position() } : { text: sentence() });
    if (n % Math.ceil(MESSAGES / MISSION_ORDERS) === 0) await order({ missions: busy(contacts).missions }, `order ${n}`);
    if (n % 1_000 === 0) await until(() => gateway.unconfirmed() < 5_000);
  }
  // The worst first page: each entry on it counts the whole fleet.
  let last;
  for (let n = 0; n < FLEET_ORDERS; n++) last = (await order("everyone", `fleet order ${n}`)).number;
  await until(async () => (await call(`/v1/orders/${last}`)).count === PHONES);
  const ack = [...gateway.bundles.keys()].at(-1);
  contacts.forEach(({ name }, n) => n % 2 || gateway.receive(name, { ack }));
  await until(() => !gateway.unconfirmed());
}

const browser = await chromium.launch({ executablePath: process.env.CHROMIUM ?? String(execFileSync("which", ["chromium"])).trim() });

async function restart(url) {
  desk.kill("SIGKILL");
  await once(desk, "exit");
  const start_ms = await timed(async () => (desk = await startDesk(url)));
  const page = await browser.newPage({ viewport: { width: 1_400, height: 900 } });
  page.on("pageerror", assert.ifError);
  await page.goto(desk.url);
  await page.fill("input.name", officer.name);
  await page.fill("input.token", officer.token);
  await page.press("input.token", "Enter");
  await page.waitForFunction(() => globalThis.document.querySelectorAll(".choice").length > 100, null, { timeout: 120_000 });
  return [page, start_ms];
}

/** Runs in the page: does the act, and resolves with the time of the frame that first shows the words. */
async function actAndSee([selector, typed, shown, expected]) {
  const { document, requestAnimationFrame } = globalThis;
  const [began, target] = [Date.now(), selector && document.querySelector(selector)];
  if (typed === null) target?.click();
  else Object.assign(target, { value: typed }).dispatchEvent(new Event("input"));
  do {
    await new Promise(requestAnimationFrame);
    if (Date.now() - began > 20_000) throw new Error(`no ${expected} in ${document.querySelector("main").textContent.slice(0, 400)}`);
  } while (!document.querySelector(shown)?.textContent.includes(expected));
  await new Promise((resolve) => setTimeout(resolve));
  return [began, Date.now()];
}

async function timePages(page) {
  const half = (PHONES / 2).toLocaleString("en");
  const acts = [
    ["the people", ".to-people", null, "main .pager", PHONES.toLocaleString("en")],
    ["a name", "main .search", contacts.at(-1).name, "main tbody", contacts.at(-1).name],
    ["one person's history", "main .person", null, "main .entries", "fleet order"],
    ["the positions", ".to-positions", null, "main .pager", PHONES.toLocaleString("en")],
    ["the history, with 40 orders to everyone", ".to-history", null, "main .entries", `Acknowledged${half}`],
    ["a word in the oldest report alone", "main .search", "needle", "main .entries", "oldest report"],
    ["common words that no report has together", "main .search", "the road الطريق école", "main .pager", "Nothing matches"],
    ["a common word", "main .search", "ECOLE", "main .entries", "école"],
    ["a kind that no entry has", "main .tab.files", null, "main .pager", "Nothing matches"],
    ["one mission's history", ".choice:nth-child(150)", null, "main .entries", "fleet order"],
    ["an order to everyone", "main .details", null, "main .pager", PHONES.toLocaleString("en")],
    ["those who have acknowledged it", ".tab.acknowledged", null, "main .pager", `of ${half}`],
    ["all missions again", ".choice", null, "main .entries", "fleet order"],
  ];
  const times = acts.map(() => []);
  for (let round = 0; round < REPEATS; round++) {
    for (const [index, [, ...act]] of acts.entries()) {
      await sleep(200);
      const [began, seen] = await page.evaluate(actAndSee, act);
      times[index].push(seen - began);
    }
  }
  acts.forEach(([what], index) => print(what, spread(times[index])));
}

async function timeReports(what, page, send) {
  const times = [];
  for (let n = 0; n < REPORTS; n++) {
    await sleep(300 * random());
    const text = `${what} ${n}.`;
    const seen = page.evaluate(actAndSee, [null, null, "main .entries", text]);
    const began = Date.now();
    await send(text);
    times.push((await seen)[1] - began);
  }
  print(what, spread(times));
}

async function realGateways() {
  await serve("dev --dir net");
  fs.writeFileSync(`${dir}/devices.csv`, `device,mission,zone\n${contacts.map((it) => `${it.name},${it.missions},north\n`).join("")}`);
  await postern("device import devices.csv --invites invites.csv");
  for (const home of ["hq", "ana"]) await postern(`--home ${home} join ${JSON.parse(await postern(`device add ${home} --mission staff`)).invite}`);
  await postern("mission set everyone --members all --talk announce");
  await postern("mission join everyone hq --lead");
  await postern("grant add ana hq --for 1d");
  await until(async () => (await postern("--home hq contacts")).split("\n").length > PHONES);
  const start = (home, more = "") => serve(`--home ${home} gateway --listen 127.0.0.1:0 --token-file token${more}`);
  return Promise.all([start("hq", " --consumer desk"), start("ana")]);
}

print("filling", { seed: values.seed, messages_a_second: Math.round((1_000 * MESSAGES) / (await timed(fill))) });
let [page, start_ms] = await restart(gateway.url);
const memory_mb = Math.round(fs.readFileSync(`/proc/${desk.pid}/status`, "utf8").match(/VmRSS:\s*(\d+)/)[1] / 1_000);
print("starting", { start_ms, memory_mb, disk_mb: Math.round(fs.statSync(`${dir}/desk/history.db`).size / 1e6) });
await timePages(page);
await timeReports("a report", page, (text) => gateway.receive(contacts[0].name, { text }));
const background = setInterval(() => Array.from({ length: 10 }, () => gateway.receive(busy(contacts).name, { position: position() })), 10);
await timeReports("a report among 1,000 check-ins a second", page, (text) => gateway.receive(contacts[0].name, { text }));
clearInterval(background);
await page.close();

const [hq, ana] = await realGateways();
[page] = await restart(hq.url);
await timeReports("a report, from its phone's send through relays and a real gateway", page, async (text) => {
  const [body, headers] = [JSON.stringify({ to: ["hq"], message: { text } }), { authorization: `Bearer ${"5a".repeat(32)}` }];
  assert.ok((await fetch(`${ana.url}/v1/bundles`, { method: "POST", body, headers })).ok);
});
await browser.close();
gateway.stop();
process.exit();
