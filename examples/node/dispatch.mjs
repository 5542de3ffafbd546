// A dispatch service on the gateway's HTTP API, with no library. It can be killed at any moment, and so can the gateway.
//
//   GATEWAY=http://127.0.0.1:7470 TOKEN=... node dispatch.mjs DIR
//
// It sends each line of DIR/orders.jsonl, such as {"key": "order-1", "to": "ana", "text": "Hold the bridge"}. It records
// reports, outcomes and refused orders in DIR/journal.jsonl, and stores photos in DIR/photos.

import fs from "node:fs";
import { pipeline } from "node:stream/promises";
import { setTimeout as sleep } from "node:timers/promises";

process.chdir(process.argv[2]);
const parseLines = (text) => text.split("\n").filter(Boolean).map((line) => JSON.parse(line));

// The journal stands for your database: records with unique keys, on disk before anything relies on them.
const journal = fs.openSync("journal.jsonl", "a+");
const written = fs.readFileSync(journal);
const whole = written.subarray(0, written.lastIndexOf("\n") + 1);
fs.ftruncateSync(journal, whole.length);
const records = new Map(parseLines(whole.toString()).map((record) => [record.key, record]));
fs.mkdirSync("photos", { recursive: true });
flush(".");

function record(...candidates) {
  for (const entry of candidates) {
    if (records.has(entry.key)) continue;
    records.set(entry.key, entry);
    fs.appendFileSync(journal, JSON.stringify(entry) + "\n");
  }
  fs.fdatasyncSync(journal);
}

function flush(path) {
  const file = fs.openSync(path, "r");
  fs.fsyncSync(file);
  fs.closeSync(file);
}

// Every call here is safe to repeat, so it is repeated until the gateway has answered it.
async function call(path, { body, headers, read = (answer) => answer.json() } = {}) {
  const request = {
    method: body ? "POST" : "GET",
    headers: { authorization: `Bearer ${process.env.TOKEN}`, "content-type": "application/json", ...headers },
    body: JSON.stringify(body),
  };
  for (;;) {
    let refusal;
    try {
      const answer = await fetch(process.env.GATEWAY + path, request);
      if (answer.ok) return await read(answer);
      const text = await answer.text();
      if (answer.status < 500 && answer.status !== 429) refusal = { status: answer.status, text };
    } catch (error) {
      console.error(`${path}: ${error.cause?.message ?? error.message}`);
    }
    if (refusal) {
      const cause = { status: refusal.status, code: JSON.parse(refusal.text).code };
      throw new Error(`${path}: ${refusal.text}`, { cause });
    }
    await sleep(200);
  }
}

// A gateway with failover on wants a ticket. The key comes first, since the order may have gone under it before then.
async function send({ key, to, text }) {
  const body = { to: [to], message: { text } };
  if (!records.has(`ticket ${key}`)) {
    try {
      const { id } = await call("/v1/bundles", { body, headers: { "idempotency-key": key } });
      return record({ key: `sent ${key}`, id });
    } catch (error) {
      if (error.cause?.code !== "needs_ticket") throw error;
    }
    record({ key: `ticket ${key}`, ...(await call("/v1/tickets", { body })) });
  }
  const { ticket } = records.get(`ticket ${key}`);
  const { id } = await call("/v1/bundles", { body: { ticket, message: body.message } });
  record({ key: `sent ${key}`, id });
}

// A refusal of one order is its end, and stops no other.
function recordRefusal({ key }, error) {
  if (![400, 409, 413].includes(error.cause?.status)) throw error;
  console.error(`${key}: ${error.message}`);
  record({ key: `refused ${key}`, code: error.cause.code });
}

// Each recipient's orders go one by one, to keep their order. A ticket is sent again until its order has ended, so that a
// standby tells the outcome. A key is not, since the gateway forgets it in time.
async function dispatch() {
  const lines = new Map();
  const isEnd = ({ event, state }) => event === "outcome" && state !== "held";
  const ended = new Set([...records.values()].filter(isEnd).map(({ id }) => id));
  for (const order of parseLines(fs.readFileSync("orders.jsonl", "utf8"))) {
    const sent = records.get(`sent ${order.key}`);
    const isDone = sent && (!records.has(`ticket ${order.key}`) || ended.has(sent.id));
    if (isDone || records.has(`refused ${order.key}`)) continue;
    const earlier = lines.get(order.to) ?? Promise.resolve();
    const sending = earlier.then(() => send(order).catch((error) => recordRefusal(order, error)));
    lines.set(order.to, sending);
  }
  await Promise.all(lines.values());
}

// Its name is only its sender's word, so it is stored under its hash.
async function storePhoto({ path, sha256 }) {
  await call(path, { read: (answer) => pipeline(answer.body, fs.createWriteStream("photo.part")) });
  flush("photo.part");
  fs.renameSync("photo.part", `photos/${sha256}`);
  flush("photos");
}

// What is stored but not yet confirmed comes again. A standby gives it another number, and the same `event_id`.
async function collect() {
  for (;;) {
    const { events } = await call("/v1/events?wait=30");
    if (events.length === 0) continue;
    if (!events.every((event) => event.event_id)) throw new Error("the gateway is older than 0.6.0, so update it first");
    const entries = [];
    for (const entry of events.map((event) => ({ key: event.event_id, ...event }))) {
      try {
        if (entry.event === "file" && !records.has(entry.key)) await storePhoto(entry);
        entries.push(entry);
      } catch (error) {
        // The gateway's disk has damaged the file, and a later event tells of it again.
        if (error.cause?.code !== "not_whole") throw error;
      }
    }
    record(...entries);
    await call("/v1/confirm", { body: { number: events.at(-1).number } });
  }
}

await Promise.all([dispatch(), collect()]);
