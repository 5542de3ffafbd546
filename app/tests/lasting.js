import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { createHash, randomBytes } from "node:crypto";
import { promisify } from "node:util";
import { TARGET } from "../tools/local.js";
import { PASSPHRASE } from "./phone.js";
import { sendFile } from "./talking.js";

export const installed = (phone) => phone.page.evaluate(() => navigator.serviceWorker.ready);

/** Runs in the page. It unlocks as soon as it can, and notes the times. */
function unlockAtOnce(passphrase) {
  const times = (window.times = {});
  new MutationObserver(() => {
    const field = document.querySelector("[type=password]");
    if (document.querySelector(".row")) times.listed ??= Math.round(performance.now());
    if (!field || times.locked) return;
    times.locked = Math.round(performance.now());
    field.value = passphrase;
    field.dispatchEvent(new Event("input"));
    setTimeout(() => field.form.requestSubmit());
  }).observe(document, { childList: true, subtree: true });
}

/** It takes a restart, since a file that is open may have been granted more than it uses. */
export async function restartOnFullDisk(phone, freeBytes = 0) {
  await phone.context.close();
  await phone.start(`${phone.site.url}icon.svg`);
  const origin = new URL(phone.site.url).origin;
  const { usage } = await phone.devTools("Storage.getUsageAndQuota", { origin });
  await phone.devTools("Storage.overrideQuotaForOrigin", { origin, quotaSize: usage + freeBytes });
  await phone.page.goto(phone.site.url);
  await phone.unlock();
}

export function sendBacklog(team, phone, lines) {
  const sending = promisify(execFile)(`${TARGET}/debug/examples/send_backlog`, [
    `${team.cluster.dir}/${team.hq}`,
    phone.name,
  ]);
  sending.child.stdin.end(lines.join("\n"));
  return sending;
}

export default {
  async "10,000 messages are all there after a start"(team, context) {
    const ana = await team.member("ana");
    const lines = Array.from(
      { length: 10_000 },
      (_, index) => `Report ${index}: ${"water and tents ".repeat(index % 13)}end`,
    );
    await sendBacklog(team, ana, lines);
    await ana.sees(lines.at(-1));
    for (let run = 0; run < 3; run++) {
      await ana.context.close();
      await ana.start("about:blank");
      await ana.page.addInitScript(unlockAtOnce, PASSPHRASE);
      await ana.page.goto(team.site.url);
      await ana.page.getByRole("img", { name: "Unread: 10,000" }).waitFor();
      context.diagnostic(`ms from the start: ${JSON.stringify(await ana.page.evaluate(() => window.times))}`);
    }
    await ana.open(team.hq);
    assert.deepEqual(await ana.messages(), lines.slice(-550));
    await ana.tap("Show earlier messages");
    await ana.sees(lines.at(-600));
  },

  async "it starts offline, and what she writes then outlasts a kill and arrives once"(team) {
    const ana = await team.member("ana");
    await team.desk("send", "--to", ana.name, "Hold the bridge");
    await ana.sees("Hold the bridge");
    await installed(ana);
    ana.setOnline(false);
    await ana.sees("Last up to date:");
    await ana.context.close();

    await ana.start();
    await ana.unlock();
    await ana.sees("No connection.");
    await ana.open(team.hq);
    await ana.write("The bridge is held");
    await ana.sees("Not sent yet: 1.");
    await ana.kill();

    await ana.start();
    await ana.unlock();
    await ana.open(team.hq);
    assert.deepEqual(await ana.messages(), ["Hold the bridge", "The bridge is held"]);
    await ana.comeOnline();
    await ana.sees("Sent, not yet delivered");
    assert.deepEqual(
      (await team.mail()).map(({ text }) => text),
      ["The bridge is held"],
    );
    await ana.sees("Delivered");
    const files = await ana.files();
    assert(files.length === 2 && files.every((file) => file.length > 4_096 && !file.includes("ridge")));
  },

  async "kills in the midst of collecting lose and repeat nothing"(team) {
    const ana = await team.member("ana");
    await installed(ana);
    await ana.context.close();
    const texts = Array.from({ length: 30 }, (_, index) => `Part ${index}.`);
    for (const text of texts) await sendFile(team, ana, text.padEnd(600_000));
    for (const least of [2, 12]) {
      await ana.start();
      await ana.unlock();
      await ana.page.waitForFunction((least) => parseInt(document.title.slice(1)) >= least, least);
      await ana.kill();
    }
    await ana.start();
    await ana.unlock();
    await ana.sees("Up to date.");
    await ana.open(team.hq);
    assert.deepEqual(
      (await ana.messages()).map((text) => text.trim()),
      texts,
    );
  },

  async "a full disk loses nothing, and deleting a conversation makes room"(team) {
    const ana = await team.member("ana");
    await installed(ana);
    const file = () => Buffer.concat([Buffer.from([0xff, 0]), randomBytes(900_000)]);
    for (let count = 0; count < 6; count++) await sendFile(team, ana, file());
    await ana.page.getByRole("img", { name: "Unread: 6" }).waitFor();
    await restartOnFullDisk(ana);

    const texts = Array.from({ length: 12 }, (_, index) => `Part ${index}.`);
    for (const text of texts) await sendFile(team, ana, text.padEnd(700_000));
    await ana.sees("This phone's storage is full.");
    const read = [];
    while (read.length < texts.length) {
      ana.setOnline(false);
      await ana.open(team.hq);
      await ana.tap("About this conversation");
      await ana.tap("Delete this conversation");
      read.push(...(await ana.messages()).filter((text) => text !== "File").map((text) => text.trim()));
      for (const tick of await ana.page.getByLabel("Also delete unread").all()) await tick.check();
      await ana.tap("Delete");
      await ana.sees("No connection.");
      await ana.comeOnline();
      await ana.text("Up to date.").or(ana.text("storage is full")).waitFor();
    }
    assert.deepEqual(read, texts);
  },

  async "a disk with no byte free keeps her draft, and does not stop the wipe"(team) {
    const ana = await team.member("ana");
    await installed(ana);
    await ana.open(team.hq);
    await ana.write("Deleting this compacts the store");
    await ana.sees("Sent, not yet delivered");
    for (const name of ["About this conversation", "Delete this conversation", "Delete"]) await ana.tap(name);
    await ana.page.getByRole("navigation").waitFor();
    await restartOnFullDisk(ana);
    await ana.open(team.hq);
    await ana.sees("Up to date.");
    let text;
    for (let count = 0; !(await ana.page.getByRole("alert").count()); count++) {
      assert(count < 100, "the disk is not full");
      await ana.write((text = `${count}`.padEnd(10_000, ".")));
    }
    await ana.sees("Not done: this phone's storage is full.");
    assert.equal(await ana.page.getByRole("textbox").inputValue(), text);
    await team.admin("revoke", "--device", ana.name, "--yes");
    await ana.sees("This phone was removed");
    assert.deepEqual(await ana.files(), ["", ""]);
  },

  async "one tab has it at a time"(team) {
    const ana = await team.member("ana");
    const first = ana.page;
    ana.page = await ana.context.newPage();
    await ana.page.goto(team.site.url);
    await ana.sees("Postern is open in another window");
    await ana.tap("Use it here");
    await first.getByText("Postern is open in another window").waitFor();
    await ana.unlock();
    await ana.open(team.hq);
    await ana.write("From the second tab");
    ana.page = first;
    await ana.tap("Use it here");
    await ana.unlock();
    await ana.sees("From the second tab");
  },

  async "an update is taken whole or not at all, and when she says so"(team) {
    const ana = await team.member("ana");
    await installed(ana);
    await ana.open(team.hq);
    await ana.write("Before the update");
    await ana.tap("Back");
    const { files } = team.site;
    const [page, worker] = ["index.html", "offline.js"].map((name) => String(files.get(name)));
    const newPage = page.replace("<title>", "<meta name=new><title>");
    const hashOf = (text) => createHash("sha256").update(text).digest("base64");
    files.set("offline.js", worker.replace(hashOf(page), hashOf(newPage)).replace(/[0-9a-f]{64}/, "next"));
    const state = await ana.page.evaluate(async () => {
      const { installing } = await (await navigator.serviceWorker.ready).update();
      if (installing?.state === "installing")
        await new Promise((resolve) => installing.addEventListener("statechange", resolve));
      return installing?.state ?? "redundant";
    });
    assert.equal(state, "redundant");

    files.set("index.html", newPage);
    await ana.comeOnline();
    await ana.sees("A new version is ready.");
    assert.equal(await ana.page.locator("meta[name=new]").count(), 0);
    ana.setOnline(false);
    await ana.tap("Update now");
    await ana.unlock();
    await ana.sees("Before the update");
    assert.equal(await ana.page.locator("meta[name=new]").count(), 1);
    assert.equal((await ana.page.evaluate(() => caches.keys())).length, 1);
  },

  async "she is told when the browser has evicted the store"(team) {
    const ana = await team.member("ana");
    await ana.page.goto("about:blank");
    const storageTypes = "file_systems,local_storage,cache_storage,service_workers";
    await ana.devTools("Storage.clearDataForOrigin", { origin: new URL(team.site.url).origin, storageTypes });
    await ana.page.goto(team.site.url);
    await ana.sees("This app's messages and keys are gone");
  },

  async "what she writes after a sleep in which the clock stood still arrives"(team) {
    const ana = await team.member("ana");
    await ana.open(team.mission);
    ana.setOnline(false);
    await ana.page.workers()[0].evaluate((ms) => {
      const now = performance.now.bind(performance);
      for (const end = now() + ms; now() < end;);
      performance.now = () => now() - ms;
    }, 6_000);
    const wokeAt = Date.now();
    await ana.write("Good morning");
    await ana.comeOnline();
    await ana.sees("Sent, not yet delivered");
    const [{ text, sent_at }] = await team.mail();
    assert.equal(text, "Good morning");
    assert(sent_at > wokeAt - 3_000, `dated ${wokeAt - sent_at} ms before she woke`);
  },
};
