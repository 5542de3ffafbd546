// Usage: node try.js [ADDRESS]

import os from "node:os";
import { POSTERN, serveApp, startCluster } from "./local.js";

const outward = Object.values(os.networkInterfaces())
  .flat()
  .find((it) => it.family === "IPv4" && !it.internal);
const host = process.argv[2] ?? outward?.address ?? "127.0.0.1";
const stopped = new Promise((resolve) => ["SIGINT", "SIGTERM", "SIGHUP"].forEach((name) => process.on(name, resolve)));

const cluster = await startCluster(host);
let site;
try {
  site = await serveApp(host, cluster.tls);
  for (const name of ["ana", "ben"]) {
    const { stdout, stderr } = await cluster.run(
      "device",
      "add",
      name,
      "--mission",
      "ridge",
      "--app",
      site.url,
      "--qr",
    );
    console.log(`${stderr}${stdout}`);
  }
  await cluster.run("mission", "set", "ridge", "--talk", "all");
  console.log(`Open each link on a phone in this network, or in a browser profile of its own.
The certificate is self-signed, so the browser warns of it. Ctrl-C stops everything. To see a phone wipe itself:

  ${POSTERN} --admin ${cluster.dir}/cluster/admin.toml revoke --device ben`);
  await stopped;
} finally {
  site?.stop();
  await cluster.stop();
}
