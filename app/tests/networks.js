// Each of these changes its cluster, so it has one of its own.

import assert from "node:assert/strict";
import { once } from "node:events";
import fs from "node:fs";
import http from "node:http";
import path from "node:path";

const ENDPOINT = `https://push.example.org/${"x".repeat(400)}`;

/** Runs in the page. A browser subscribes at its maker's service, which no test may need. */
function standInForPushService(endpoint) {
  const subscription = {
    endpoint,
    getKey: (name) => (name === "auth" ? new Uint8Array(16).fill(0xfb) : new Uint8Array(65).fill(0xff)).buffer,
    unsubscribe: async () => localStorage.removeItem("subscribed"),
  };
  PushManager.prototype.getSubscription = async () => (localStorage.subscribed ? subscription : null);
  PushManager.prototype.subscribe = async ({ applicationServerKey }) => {
    localStorage.subscribed = applicationServerKey;
    return subscription;
  };
}

/** Runs in the service worker. To ask a browser for its notifications while it shows one can lose that one. */
function watchNotifications() {
  const show = self.registration.showNotification.bind(self.registration);
  self.shown = new Promise((resolve) => {
    self.registration.showNotification = (title, options) => resolve(show(title, options).then(() => options.body));
  });
}

export default {
  async "relays get her subscription, and a push becomes a notification"(team, context) {
    const webhook = http.createServer((_, answer) => answer.end());
    await once(webhook.listen(0, "127.0.0.1"), "listening");
    context.after(() => webhook.close().closeAllConnections());
    const line = `wake_url = "http://127.0.0.1:${webhook.address().port}/{token}"\n`;
    const configs = team.cluster.nodes("relay").map(({ log }) => path.join(path.dirname(log), "relay.toml"));
    await team.cluster.restart(() => configs.forEach((file) => fs.writeFileSync(file, line + fs.readFileSync(file))));
    team.site.files.set("config.json", JSON.stringify({ pushKey: "the-key" }));

    const ana = await team.member("ana", { permissions: ["notifications"] });
    await ana.page.evaluate(() => navigator.serviceWorker.ready);
    await ana.page.evaluate(standInForPushService, ENDPOINT);
    await ana.tap("Settings");
    await ana.tap("Turn notifications on");
    await ana.sees("Turn notifications off");
    assert.equal(await ana.page.evaluate(() => localStorage.subscribed), "the-key");
    // The token leaves ahead of this.
    await ana.tap("Close");
    await ana.open(team.hq);
    await ana.write("Good night");
    await ana.sees("Sent, not yet delivered");
    await ana.page.reload();
    await ana.sees("Postern is locked");
    const [[call]] = await Promise.all([
      once(webhook, "request", { signal: AbortSignal.timeout(90_000) }),
      team.desk("send", "--to", ana.name, "Wake up"),
    ]);
    const token = Buffer.concat([Buffer.alloc(65, 0xff), Buffer.alloc(16, 0xfb), Buffer.from(ENDPOINT)]);
    assert.equal(call.url, `/${token.toString("base64url")}`);

    const [worker] = ana.context.serviceWorkers();
    await worker.evaluate(watchNotifications);
    await ana.devTools("ServiceWorker.enable");
    await ana.devTools("ServiceWorker.deliverPushMessage", {
      origin: team.site.url,
      registrationId: "0",
      data: "mail",
    });
    assert.equal(await worker.evaluate(() => self.shown), "Messages are waiting for you.");
  },

  async "she does not read that she is up to date while relays can hand nothing over"(team) {
    const ana = await team.member("ana");
    const signal = (name) => team.cluster.nodes("authority").forEach(({ pid }) => process.kill(pid, name));
    signal("SIGSTOP");
    await ana.sees("The service has a problem").finally(() => signal("SIGCONT"));
    await ana.sees("Up to date.");
  },
};
