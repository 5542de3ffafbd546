// Kills the gateway and the example's dispatch service while orders and photo reports pass, and checks that nothing is
// lost or repeated. With --standby the orders go by tickets, and a standby takes over halfway.
//
//   node bench/gateway/drill.mjs POSTERN [--orders 10000] [--reports 1000] [--kills 10] [--phones 10] [--standby]

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { createHash, randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import os from "node:os";
import path from "node:path";
import { buffer } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { parseArgs, promisify } from "node:util";

const count = (value) => ({ type: "string", default: String(value) });
const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: { orders: count(10_000), reports: count(1_000), kills: count(10), phones: count(10), standby: { type: "boolean" } },
});
const program = path.resolve(positionals[0]);
const example = fileURLToPath(new URL("../../examples/node/dispatch.mjs", import.meta.url));
const PATIENCE_MS = 180_000;

const scratch = fs.mkdtempSync(path.join(os.tmpdir(), "postern-drill-"));
process.chdir(scratch);
const token = randomBytes(16).toString("hex");
Object.assign(process.env, { POSTERN_ADMIN: "net/admin.toml", RUNTIME_DIRECTORY: scratch, TOKEN: token });
const log = fs.openSync("log", "a");
const running = new Set();

function start(command, args, stdout = log) {
  const child = spawn(command, args, { stdio: ["ignore", stdout, log] });
  child.ended = once(child, "exit");
  running.add(child);
  return child;
}

async function stop(child, signal = "SIGKILL") {
  running.delete(child);
  child.kill(signal);
  await child.ended;
}

const parseLines = (text) => text.split("\n").slice(0, -1).map((line) => JSON.parse(line));
const readLines = (file) => (fs.existsSync(file) ? parseLines(fs.readFileSync(file, "utf8")) : []);
const postern = async (...args) => parseLines((await promisify(execFile)(program, ["--json", ...args])).stdout);
const textOf = (event) => Buffer.from(event.payload_base64, "base64").toString();
const sha256 = (bytes) => createHash("sha256").update(bytes).digest("hex");
const only = (kind, events) => events.filter(({ event }) => event === kind);

async function until(what, holds, interval = 200) {
  for (const deadline = Date.now() + PATIENCE_MS; !holds(); await sleep(interval)) {
    assert(Date.now() < deadline, `it never came about that ${what}`);
    running.forEach((child) => assert((child.exitCode ?? child.signalCode) === null, `${child.spawnargs} has ended`));
  }
}

// A few phones are far busier than the rest.
const phones = Array.from({ length: values.phones }, (_, index) => `phone${index}`);
const anyPhone = () => phones[Math.floor(phones.length * Math.random() ** 2)];
const orders = Array.from({ length: values.orders }, (_, n) => ({ key: `order-${n}`, to: anyPhone(), text: `order ${n}` }));
const reports = Array.from({ length: values.reports }, (_, n) => ({ from: anyPhone(), text: `report ${n}` }));

async function setUp() {
  start(program, ["dev", "--dir", "net"]);
  await until("the cluster is ready", () => fs.existsSync("net/cluster.json"));
  const join = async (name) => {
    const [{ invite }] = await postern("device", "add", name, "--mission", "red");
    await postern("--home", name, "join", invite);
  };
  await Promise.all(["desk", ...phones].map(join));
  await postern("grant", "add", "--mission", "red", "--for", "1d");
  if (values.standby) {
    await postern("--home", "desk", "settings", "--failover", "on");
    await promisify(execFile)("cp", ["-a", "desk", "standby"]);
  }
  for (const phone of phones) {
    start(program, ["--json", "--home", phone, "recv", "--follow"], fs.openSync(`${phone}.jsonl`, "a"));
  }
  fs.writeFileSync("tokens", token, { mode: 0o600 });
  fs.mkdirSync("service");
  fs.writeFileSync("service/orders.jsonl", orders.map((order) => JSON.stringify(order) + "\n").join(""));
}

// The service drops repeats, so this stands between it and the gateway to see them. `copy` is what one folder has told.
const newCopy = (home) => ({ home, confirmed: 0, byNumber: new Map(), told: new Set() });
let copy = newCopy("desk");
let gateway, service;
const faults = [];
const [ordersTaken, reportsTold] = [new Set(), new Set()];
const seen = { unanswered: 0, givenAgain: 0 };

function observe(copy, confirmedBefore, url, answer) {
  if (url.startsWith("/v1/bundles")) ordersTaken.add(answer.id);
  if (url.startsWith("/v1/confirm")) copy.confirmed = Math.max(copy.confirmed, answer.number);
  for (const { number, ...event } of answer.events ?? []) {
    const [text, earlier] = [JSON.stringify(event), copy.byNumber.get(number)];
    if (number <= confirmedBefore) faults.push(`${number} came after it was confirmed`);
    if (earlier && earlier !== text) faults.push(`${number} was ${earlier}, and is ${text}`);
    if (!earlier && event.id && copy.told.has(text)) faults.push(`${text} came under a second number`);
    if (earlier) seen.givenAgain++;
    if (event.event === "bundle") reportsTold.add(event.id);
    copy.byNumber.set(number, text);
    copy.told.add(text);
  }
}

const witness = http.createServer(async (request, response) => {
  const [asked, { confirmed }, { method, headers, url }] = [copy, copy, request];
  try {
    const sent = await buffer(request);
    const [answer] = await once(http.request(gateway.url + url, { method, headers }).on("error", () => {}).end(sent), "response");
    const body = await buffer(answer);
    if (answer.statusCode < 300 && !url.startsWith("/v1/files")) observe(asked, confirmed, url, JSON.parse(body));
    response.writeHead(answer.statusCode, answer.headers).end(body);
  } catch {
    seen.unanswered++;
    response.destroy();
  }
});

async function startGateway() {
  const args = ["--json", "--home", copy.home, "gateway", "--listen", "127.0.0.1:0", "--token-file", "tokens"];
  gateway = start(program, args, "pipe");
  gateway.stdout.once("data", (line) => (gateway.url = JSON.parse(line).url));
  await until("the gateway is ready", () => gateway.url, 5);
}

// Its port may soon be another program's.
async function killGateway() {
  gateway.url = undefined;
  await stop(gateway);
}

const startService = () => (service = start(process.execPath, [example, "service"]));

// The kills are spread over the orders, and the reports keep pace with those.
async function killInTurn() {
  const turns = 2 * values.kills;
  for (let turn = 1; turn <= turns; turn++) {
    await until("more orders are taken", () => ordersTaken.size >= (orders.length * turn) / (turns + 1), 1);
    await sleep(randomInt(5));
    if (values.standby && turn === turns / 2) {
      await Promise.all([killGateway(), stop(service)]);
      fs.rmSync("desk", { recursive: true });
      copy = newCopy("standby");
      await startGateway();
      startService();
      const taken = ordersTaken.size;
      await until("the standby takes orders", () => ordersTaken.size > taken || taken === orders.length, 1);
    }
    if (turn % 2) await killGateway().then(startGateway);
    else await stop(service).then(startService);
  }
  seen.atTheLastKill = { orders: ordersTaken.size, reports: reportsTold.size };
}

async function sendReports(phone) {
  for (const [n, report] of reports.entries()) {
    if (report.from !== phone) continue;
    await until("more orders are taken", () => ordersTaken.size / orders.length >= (0.9 * n) / reports.length, 5);
    const photo = randomBytes(n % 20 === 0 ? 2_500_000 : randomInt(1, 300_000));
    report.sha256 = sha256(photo);
    fs.writeFileSync(`${phone}.jpg`, photo);
    await postern("--home", phone, "send", "--to", "desk", "--attach", `${phone}.jpg`, "--", report.text);
  }
}

async function check() {
  const journal = () => readLines("service/journal.jsonl");
  const withOutcome = (events, kind) => new Set(only(kind, events).map(({ id }) => id)).size;
  const atPhones = () => phones.flatMap((phone) => readLines(`${phone}.jsonl`));
  const delivered = (events) => events.filter(({ state }) => state === "delivered");
  await until("each order is known as delivered", () => withOutcome(delivered(journal()), "outcome") >= orders.length);
  await until("each photo is stored", () => only("file", journal()).length >= reports.length);
  await until("each report is signed for", () => withOutcome(delivered(atPhones()), "outcome") >= reports.length);
  await until("each order is printed", () => only("bundle", atPhones()).length >= orders.length);

  const stored = journal();
  assert.deepEqual(faults, []);
  assert.equal(ordersTaken.size, orders.length);
  for (const phone of phones) {
    const got = only("bundle", readLines(`${phone}.jsonl`));
    assert.deepEqual(got.map(textOf), orders.filter(({ to }) => to === phone).map(({ text }) => text));
    const kept = only("bundle", stored).filter(({ from }) => from === phone);
    const photoOf = ({ files }) => sha256(fs.readFileSync(`service/photos/${files[0].sha256}`));
    const asKept = kept.map((report) => ({ from: phone, text: textOf(report), sha256: photoOf(report) }));
    assert.deepEqual(asKept, reports.filter(({ from }) => from === phone));
  }
  assert.doesNotMatch(JSON.stringify(await postern("status")), /seems to be cloned/);
}

try {
  await setUp();
  await once(witness.listen(0, "127.0.0.1"), "listening");
  process.env.GATEWAY = `http://127.0.0.1:${witness.address().port}`;
  const began = Date.now();
  await startGateway();
  startService();
  await Promise.all([killInTurn(), ...phones.map(sendReports)]);
  await check();
  console.log(JSON.stringify({ passed: true, ...values, ...seen, seconds: (Date.now() - began) / 1_000 }));
} catch (error) {
  console.error(error, faults, `\nThe files are in ${scratch}`);
  process.exitCode = 1;
}
await Promise.all([...running].map((child) => stop(child, "SIGTERM")));
if (!process.exitCode) fs.rmSync(scratch, { recursive: true });
process.exit();
