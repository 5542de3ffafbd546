// A cluster and a server for the app on one machine, to try it and to test it.

import { execFile, spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import fs from "node:fs";
import https from "node:https";
import os from "node:os";
import path from "node:path";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

export const TARGET = path.resolve(
  fileURLToPath(new URL("../..", import.meta.url)),
  process.env.CARGO_TARGET_DIR ?? "target",
);
export const POSTERN = path.join(TARGET, "debug/postern");

const TYPES = {
  ".css": "text/css",
  ".html": "text/html",
  ".js": "text/javascript; charset=utf-8",
  ".json": "application/json",
  ".png": "image/png",
  ".svg": "image/svg+xml",
};

/** In a temporary folder, with a self-signed certificate for `host`. */
export async function startCluster(host) {
  const dir = fs.mkdtempSync(path.join(os.tmpdir(), "postern-app-"));
  const env = {
    ...process.env,
    RUNTIME_DIRECTORY: dir,
    POSTERN_ADMIN: `${dir}/cluster/admin.toml`,
    POSTERN_CONFIRM: "printed",
  };
  const words = ["--json", "dev", "--wss", "--host", host, "--dir", `${dir}/cluster`];
  let dev, ended;
  async function start() {
    dev = spawn(POSTERN, words, { env, stdio: ["ignore", "pipe", "inherit"] });
    ended = once(dev, "exit").then(() => false);
    if (!(await Promise.race([once(dev.stdout, "data"), ended]))) throw new Error(`no cluster started in ${dir}`);
  }
  const end = () => (dev.kill(), ended);
  await start();
  return {
    dir,
    tls: { cert: fs.readFileSync(`${dir}/cluster/wss.crt`), key: fs.readFileSync(`${dir}/cluster/wss.key`) },
    run: (...words) => promisify(execFile)(POSTERN, words, { env, cwd: dir, maxBuffer: Infinity }),
    /** For a command that prints its address once it is ready. */
    async serve(...words) {
      const server = spawn(POSTERN, ["--json", ...words], { env, cwd: dir, stdio: ["ignore", "pipe", "ignore"] });
      const exited = once(server, "exit").then(() => []);
      const [line] = await Promise.race([once(server.stdout, "data"), exited]);
      if (!line) throw new Error(`postern ${words.join(" ")} has not started`);
      return { url: JSON.parse(line).url, stop: () => (server.kill("SIGKILL"), exited) };
    },
    nodes: (role) => JSON.parse(fs.readFileSync(`${dir}/cluster/cluster.json`)).nodes.filter((it) => it.role === role),
    restart: (meanwhile) => end().then(meanwhile).then(start),
    stop: () => end().then(() => fs.rmSync(dir, { recursive: true, force: true })),
  };
}

/** Serves the built app. `files` can be changed while it runs, and `log` has each request with the bytes sent. */
export async function serveApp(host, tls) {
  const folder = path.join(TARGET, "app");
  const files = new Map(fs.readdirSync(folder).map((name) => [name, fs.readFileSync(path.join(folder, name))]));
  const log = [];
  const server = https.createServer(tls, ({ url, headers }, answer) => {
    const name = url.slice(1).split("?")[0] || "index.html";
    const bytes = files.get(name);
    const etag = bytes && `"${createHash("sha256").update(bytes).digest("hex")}"`;
    const status = !bytes ? 404 : headers["if-none-match"] === etag ? 304 : 200;
    const type = TYPES[path.extname(name)] ?? "application/octet-stream";
    answer.writeHead(status, bytes && { etag, "content-type": type, "cache-control": "no-cache" });
    answer.end(status === 200 ? bytes : undefined);
    log.push({ url, headers, bytes: status === 200 ? bytes.length : 0 });
  });
  await once(server.listen(0, host), "listening");
  return {
    url: `https://${host}:${server.address().port}/`,
    files,
    log,
    stop: () => server.close().closeAllConnections(),
  };
}
