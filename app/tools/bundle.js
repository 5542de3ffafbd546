// Usage: node bundle.js ENGINE.wasm FOLDER. Makes the folder of static files that is the app.
//
// Code is named by its hash, so a page never runs with a worker or an engine from another release.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { createHash } from "node:crypto";
import fs from "node:fs";
import path from "node:path";
import { fileURLToPath } from "node:url";
import { buildSync } from "esbuild";

const [engine, folder] = process.argv.slice(2);
const source = (name) => fileURLToPath(new URL(`../${name}`, import.meta.url));
const read = (name) => fs.readFileSync(source(name));
const hash = (bytes, encoding) => createHash("sha256").update(bytes).digest(encoding);

function readTexts() {
  const files = fs.readdirSync(source("texts"));
  const all = Object.fromEntries(files.map((file) => [path.parse(file).name, JSON.parse(read(`texts/${file}`))]));
  const shape = (texts) => Object.entries(texts).map(([key, text]) => `${key} ${text.match(/\{\w+\}/g)?.sort() ?? ""}`);
  for (const texts of Object.values(all)) assert.deepEqual(shape(texts).sort(), shape(all.en).sort());
  return all;
}

function compile(entry, constants = {}) {
  const define = Object.fromEntries(Object.entries(constants).map(([name, value]) => [name, JSON.stringify(value)]));
  const options = { bundle: true, minify: true, write: false, charset: "utf8", target: "es2022", define };
  return buildSync({ entryPoints: [source(`src/${entry}`)], ...options }).outputFiles[0].contents;
}

const files = new Map(fs.readdirSync(source("static")).map((name) => [name, read(`static/${name}`)]));

function add(stem, extension, bytes) {
  const name = `${stem}-${hash(bytes, "hex").slice(0, 12)}.${extension}`;
  files.set(name, bytes);
  return name;
}

const TEXTS = readTexts();
// Not `.zst`, which some servers unpack on the way.
const ENGINE_FILE = add("engine", "bin", execFileSync("zstd", ["-19", "--stdout", engine], { maxBuffer: Infinity }));
const WORKER_FILE = add("worker", "js", compile("worker/worker.ts", { ENGINE_FILE }));
const page = String(read("src/page/index.html"))
  .replace("page.js", add("page", "js", compile("page/page.tsx", { WORKER_FILE, TEXTS })))
  .replace("style.css", add("style", "css", compile("page/style.css")));

// Operators edit the configuration, so it is no part of a release.
const kept = [["./", page], ...files].filter(([name]) => name !== "config.json");
const FILES = Object.fromEntries(kept.map(([name, bytes]) => [name, `sha256-${hash(bytes, "base64")}`]));
files.set("index.html", page);
const RELEASE = hash(JSON.stringify(FILES), "hex");
const pushTexts = Object.entries(TEXTS).map(([language, texts]) => [language, { "push.body": texts["push.body"] }]);
files.set("offline.js", compile("worker/offline.ts", { FILES, RELEASE, TEXTS: Object.fromEntries(pushTexts) }));

fs.rmSync(folder, { recursive: true, force: true });
fs.mkdirSync(folder, { recursive: true });
for (const [name, bytes] of files) fs.writeFileSync(path.join(folder, name), bytes);
const size = [...files.values()].reduce((sum, bytes) => sum + bytes.length, 0);
console.error(`The app is in ${folder}: ${(size / 1e6).toFixed(2)} MB.`);
