// The built app in Chromium, against real relays. Each test has a team of its own.

import os from "node:os";
import { after, before, describe, it } from "node:test";
import { startCluster } from "../tools/local.js";
import access from "./access.js";
import attention from "./attention.js";
import calling from "./calling.js";
import files from "./files.js";
import joining from "./joining.js";
import lasting from "./lasting.js";
import missions from "./missions.js";
import networks from "./networks.js";
import talking from "./talking.js";
import { Team } from "./team.js";

describe("the app", { concurrency: Math.min(4, Math.ceil(os.availableParallelism() / 4)) }, () => {
  let cluster;
  before(async () => (cluster = await startCluster("127.0.0.1")));
  after(() => cluster.stop());

  Object.entries({
    ...networks,
    ...lasting,
    ...files,
    ...joining,
    ...calling,
    ...missions,
    ...talking,
    ...attention,
    ...access,
  }).forEach(([name, test], index) => {
    it(name, { timeout: 300_000 }, async (context) => {
      const own = name in networks ? await startCluster("127.0.0.1") : null;
      const starting = Team.start(own ?? cluster, `-${index}`);
      context.after(() => starting.then((team) => team.stop()).finally(own?.stop));
      const team = await starting;
      try {
        await test(team, context);
      } catch (error) {
        for (const { name, page } of team.phones) {
          context.diagnostic(
            `${name} shows: ${await page?.innerText("body").then((text) => text.slice(0, 1_000), String)}`,
          );
        }
        throw error;
      }
    });
  });
});
