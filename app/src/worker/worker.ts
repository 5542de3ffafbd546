// Runs the engine, and lends it the browser's sockets, clocks and files. Only a worker can sync a file and wait for that.

import { decompress } from "fzstd";
import type { Bytes, Effect, FromWorker, Input, Outcome, ToWorker } from "../protocol";
import { Wasi } from "./wasi";

/** The build fills it in. */
declare const ENGINE_FILE: string;

const NO_BYTES = new Uint8Array();
const FILE_TRIES = 100;

const sockets = new Map<number, WebSocket>();
const waiting: { input: Input; bytes: Bytes }[] = [];
let engine: { wasi: Wasi; turn: () => void } | undefined;
let lastTurnMs = 0;
let timer: number | undefined;

const tell = (message: FromWorker) => postMessage(message);

function fail(why: string, error: unknown): void {
  console.error(error);
  engine = undefined;
  sockets.forEach((socket) => socket.close());
  tell({ view: { screen: "failed", why } });
}

/** What comes together is taken in one turn, and so in one write. */
function give(input: Input, bytes: Bytes = NO_BYTES): void {
  if (waiting.push({ input, bytes }) === 1) turnAfter(0);
}

function turnAfter(ms: number): void {
  clearTimeout(timer);
  timer = setTimeout(() => {
    try {
      turn();
    } catch (error) {
      fail("failed", error);
    }
  }, ms);
}

function turn(): void {
  if (!engine) return;
  const taken = waiting.splice(0);
  const [now_ms, wall, inputs] = [performance.now(), Date.now(), taken.map((it) => it.input)];
  const line = JSON.stringify({ now_ms, wall, last_turn_ms: lastTurnMs, inputs }, mend);
  const parts = [new TextEncoder().encode(`${line}\n`), ...taken.map((it) => it.bytes)];
  engine.wasi.stdin = parts.filter((part) => part.length > 0);
  engine.turn();
  lastTurnMs = Math.round(performance.now() - now_ms);

  const written = joined(engine.wasi.stdout.splice(0));
  let at = written.indexOf("\n".charCodeAt(0)) + 1;
  const outcome = JSON.parse(new TextDecoder().decode(written.subarray(0, at))) as Outcome;
  if (outcome.view) tell({ view: outcome.view });
  for (const effect of outcome.effects) {
    apply(effect, "length" in effect ? written.slice(at, (at += effect.length)) : NO_BYTES);
  }
  turnAfter(outcome.wait_ms);
}

/** Half of a surrogate pair, which a text field can hold, is no text to Rust. */
function mend(_key: string, value: unknown): unknown {
  return typeof value === "string" ? value.replace(/\p{Surrogate}/gu, "\ufffd") : value;
}

function joined(parts: Bytes[]): Bytes {
  const whole = new Uint8Array(parts.reduce((sum, part) => sum + part.length, 0));
  let at = 0;
  for (const part of parts) {
    whole.set(part, at);
    at += part.length;
  }
  return whole;
}

function apply(effect: Effect, bytes: Bytes): void {
  switch (effect.kind) {
    case "dial":
      return dial(effect.link, effect.url);
    case "transmit":
      return sockets.get(effect.link)?.send(bytes);
    case "hang_up":
      return sockets.get(effect.link)?.close();
    case "answer":
      return tell({ id: effect.id, refusal: effect.refusal, bytes });
  }
}

function dial(link: number, url: string): void {
  const closed = () => {
    sockets.delete(link);
    give({ closed: { link } });
  };
  let socket: WebSocket;
  try {
    socket = new WebSocket(url);
  } catch {
    return closed();
  }
  sockets.set(link, socket);
  socket.binaryType = "arraybuffer";
  socket.onopen = () => give({ connected: { link } });
  socket.onmessage = ({ data }: MessageEvent<ArrayBuffer>) =>
    give({ received: { link, length: data.byteLength } }, new Uint8Array(data));
  socket.onclose = closed;
}

/** It is packed by the build, so that the first load is small whatever serves it. Few browsers unpack zstd on request. */
async function compile(): Promise<WebAssembly.Module> {
  const packed = await fetch(ENGINE_FILE);
  return WebAssembly.compile(decompress(new Uint8Array(await packed.arrayBuffer())) as Bytes);
}

/** What the standard calls a file that is in use, and what WebKit does. */
const IN_USE = ["NoModificationAllowedError", "InvalidStateError"];

/** The browser lets one worker have a file at a time. Another tab's may take a moment to end. */
async function openFile(name: string): Promise<FileSystemSyncAccessHandle> {
  const file = await (await navigator.storage.getDirectory()).getFileHandle(name, { create: true });
  for (let tries = 1; ; tries++) {
    try {
      return await file.createSyncAccessHandle();
    } catch (error) {
      if (!IN_USE.includes((error as Error).name)) throw error;
      if (tries === FILE_TRIES) throw new DOMException(name, IN_USE[0]);
      await new Promise((resume) => setTimeout(resume, 50));
    }
  }
}

async function start(): Promise<void> {
  const [module, ...files] = await Promise.all([compile(), openFile("postern.0"), openFile("postern.1")]);
  const wasi = new Wasi(files);
  const { exports } = await WebAssembly.instantiate(module, wasi.importsFor(module));
  wasi.memory = exports.memory as WebAssembly.Memory;
  (exports._initialize as () => void)();
  engine = { wasi, turn: exports.postern_turn as () => void };
  turnAfter(0);
}

const REASONS: Record<string, string> = {
  NoModificationAllowedError: "other_tab",
  SecurityError: "unsupported",
  QuotaExceededError: "storage_full",
};

onmessage = ({ data: { id, request, bytes } }: MessageEvent<ToWorker>) =>
  give({ asked: { id, request, length: bytes.length } }, bytes);
start().catch((error: Error) => fail(REASONS[error.name] ?? "failed", error));
