// An SOS and check-ins.

import assert from "node:assert/strict";
import fs from "node:fs";
import { audit } from "./access.js";

const arabic = JSON.parse(fs.readFileSync(new URL("../texts/ar.json", import.meta.url)));
const located = (latitude) => ({ latitude, longitude: -3.25, accuracy: 20 });
const AT_THE_WELL = { permissions: ["geolocation"], geolocation: located(12.5) };

/** Runs in the page. `found` lets the browser answer. */
function delayPositions() {
  const watch = navigator.geolocation.watchPosition.bind(navigator.geolocation);
  window.watches = [];
  navigator.geolocation.watchPosition = (...request) => -window.watches.push(request);
  window.found = () => watch(...window.watches.at(-1));
}

async function checkIn(phone, latitude) {
  await phone.context.setGeolocation(located(latitude));
  await phone.tap("Check in with my position");
  await phone.page.getByRole("dialog").getByText(latitude.toFixed(5)).waitFor();
  await phone.tap("Send my position");
  await phone.page.locator("article").getByText(latitude.toFixed(5)).waitFor();
}

async function mailUntil(team, isEnough) {
  const mail = [];
  while (!isEnough(mail)) mail.push(...(await team.mail()));
  return mail;
}

/** Returns the name of its lead, who has joined. */
async function moveToAnotherMission(team, phone) {
  const [harbour, lead] = [`harbour${team.suffix}`, `lead${team.suffix}`];
  const [{ invite }] = await team.admin("device", "add", lead, "--mission", harbour);
  await team.admin("--home", lead, "join", invite);
  await team.admin("mission", "set", harbour, "--talk", "all");
  await team.admin("mission", "move", team.mission, harbour, phone.name, "--yes");
  return lead;
}

/** Returns the new phone's folder. */
async function replacePhone(team, name) {
  const [{ invite }] = await team.admin("device", "replace", name, "--yes");
  await team.admin("--home", `${name}-new`, "join", invite);
  return `${name}-new`;
}

/** For each bundle that has come there, whether it is an SOS. */
async function callsAt(team, home) {
  const bundles = (await team.admin("--home", home, "recv")).filter(({ event }) => event === "bundle");
  return bundles.map(({ message }) => message.sos);
}

/** She calls while offline and locks the app. It connects after the change, and closes by itself. */
async function callBehindTheLock(ana, change) {
  ana.setOnline(false);
  await ana.tap("SOS");
  await ana.holdForSos();
  for (const name of ["Back", "Settings", "Lock now"]) await ana.tap(name);
  await ana.sees("Your SOS has not left yet. Keep the app open.");
  await ana.sees("Postern is locked");
  const result = await change();
  await Promise.all([ana.page.waitForEvent("load"), ana.comeOnline()]);
  await ana.sees("Postern is locked");
  return result;
}

export default {
  async "an SOS in Arabic outlasts a kill offline, rings at the desk, and she sees who takes it up"(team) {
    await team.useAppServer();
    const ana = await team.member("ana", AT_THE_WELL);
    const dana = await team.startDutyDesk();
    await ana.page.evaluate(() => navigator.serviceWorker.ready);
    await ana.tap("Settings");
    await ana.page.getByLabel("Language").selectOption("ar");
    await ana.tap(arabic.close);
    ana.setOnline(false);

    await ana.tap("SOS");
    await ana.page.getByLabel(arabic["sos.with_position"]).check();
    await ana.page.getByLabel(arabic["sos.words"]).fill("انقلبت الشاحنة");
    await ana.sees("12.50000, -3.25000");
    await audit(ana);
    await ana.holdForSos();
    await ana.sees(arabic["sos.waiting"]);
    await audit(ana);
    while (!(await ana.page.evaluate(() => caches.has("unsent SOS"))));
    await ana.kill();
    await ana.start();
    await ana.page.getByRole("combobox").selectOption("ar");
    await ana.sees(arabic["sos.locked"]);
    await ana.unlock();
    await ana.sees(arabic["sos.waiting"]);

    await ana.comeOnline();
    await Promise.all([dana.sees("انقلبت الشاحنة"), dana.sees("12.50000"), ana.sees(arabic["sos.delivered"])]);
    await dana.page.getByRole("button", { name: "Take it up" }).first().click();
    await ana.page.locator(".taken-up", { hasText: "Dana" }).click();
    await dana.sees("The phone has been told");
    await ana.page.locator("article", { hasText: "Dana" }).waitFor();
    assert.equal(await ana.page.locator(".asks").count(), 0);
    await audit(ana);

    await ana.tap(arabic["sos.end"]);
    await ana.tap(arabic["sos.end_confirm"]);
    await dana.sees(arabic["sos.end_text"]);
    await ana.page.locator(".taken-up").waitFor({ state: "detached" });
    assert.equal(await dana.text("انقلبت الشاحنة").count(), 1);

    await ana.context.setGeolocation(located(13));
    await ana.tap(arabic["position.check_in"]);
    await ana.sees("13.00000");
    await audit(ana);
    await ana.tap(arabic["position.send"]);
    await dana.text("Positions").first().click();
    await dana.sees("13.00000");
  },

  async "a slip sends no SOS and no position, and check-ins replace each other but no SOS"(team) {
    const ana = await team.member("ana", AT_THE_WELL);
    await ana.open(team.hq);
    ana.setOnline(false);
    await ana.sees("No connection.");
    await checkIn(ana, 1);
    await ana.tap("SOS");
    await ana.page.locator(".hold").dblclick();
    await ana.page.locator(".hold").focus();
    for (let repeats = 0; repeats < 10; repeats++) await ana.page.keyboard.down("Enter");
    await ana.page.keyboard.up("Enter");
    await ana.sees("Not sent yet: 1.");
    await ana.tap("Close");
    assert.equal(await ana.text("Your SOS").count(), 0);

    await ana.tap("SOS");
    await ana.page.locator(".hold").click({ clickCount: 5 });
    await ana.sees("Your SOS has not left yet.");
    await ana.open(team.mission);
    await checkIn(ana, 2);
    await checkIn(ana, 3);
    await ana.comeOnline();
    await ana.sees("Replaced by a later position");
    await audit(ana);
    await ana.open(team.hq);
    await ana.sees("Replaced by a later position");
    const mail = await mailUntil(team, (mail) => mail.length >= 2);
    assert.deepEqual(
      mail.map(({ message, urgent }) => [message.sos, urgent, message.position?.lat]),
      [
        [true, true, undefined],
        [undefined, undefined, 3],
      ],
    );
    await ana.sees("Your SOS has arrived.");
    assert.deepEqual(await ana.page.locator("header .call").allTextContents(), [
      "Your SOS has arrived. Nobody has taken it up yet.",
    ]);
    assert.equal(await ana.text("Send again").count(), 0);
  },

  async "an SOS waits for no position, and a colleague can take it up"(team) {
    const ana = await team.member("ana", AT_THE_WELL);
    const ben = await team.member("ben");
    await ana.page.evaluate(delayPositions);
    await ana.open(ben.name);
    await ana.tap("About this conversation");
    await ana.page.getByLabel("Send my SOS here").click();
    await ana.tap("Close");
    await ana.tap("SOS");
    await ana.page.getByRole("dialog").getByText("Goes to 1:").waitFor();
    assert.equal(await ana.page.evaluate(() => window.watches.length), 0);
    await ana.page.getByLabel("Send my position with it").check();
    await ana.page.waitForFunction(() => window.watches.length === 1);
    await ana.holdForSos();

    await ben.text(`SOS: ${ana.name}`).click();
    await ana.page.evaluate(() => window.found());
    await ben.sees("12.50000, -3.25000");
    await audit(ben);
    await ben.tap("Leave it to others");
    await ben.page.locator(".row.asks").waitFor({ state: "detached" });
    await ana.sees("Nobody has taken it up yet.");
    await ben.tap("Take it up");
    await ana.sees(`Your SOS is taken up by ${ben.name}.`);
    assert.deepEqual(await team.mail(), []);
  },

  async "an idle app locks, and an SOS leaves behind the lock"(team) {
    const ana = await team.member("ana");
    ana.setOnline(false);
    await ana.tap("SOS");
    await ana.page.getByLabel("What has happened?").fill("Stopped at the bridge");
    await ana.holdForSos();
    await ana.tap("Back");
    await ana.tap("Settings");
    await ana.tap("Lock now");
    await ana.sees("Postern is locked");
    await ana.unlock("four rested field workers");
    await ana.sees("That does not unlock it.");
    await ana.unlock();
    await ana.tap("Settings");
    await ana.page.getByLabel("Lock when idle for").selectOption({ label: "5 minutes" });
    await ana.sees("only an SOS leaves");
    await audit(ana);

    const sleep = () =>
      ana.page.evaluate(
        () =>
          (Date.now = (
            (now) => () =>
              now() + 300_000
          )(Date.now)) && 0,
      );
    await sleep();
    await ana.sees("Postern is locked");
    await ana.sees("Your SOS has not left yet. Keep the app open.");
    await audit(ana);
    assert.doesNotMatch(await ana.page.content(), /bridge/);
    await Promise.all([ana.page.waitForEvent("load"), ana.comeOnline()]);
    await ana.sees("Postern is locked");
    assert.equal(await ana.text("Your SOS").count(), 0);
    const [sos] = await mailUntil(team, (mail) => mail.length > 0);
    assert.equal(sos.message.text, "SOS\nStopped at the bridge");

    await team.desk("send", "--to", ana.name, "--ack", sos.id);
    await ana.unlock();
    await ana.sees(`Your SOS is taken up by ${team.hq}.`);
    await Promise.all([ana.page.waitForEvent("load"), sleep()]);
    await ana.sees("Postern is locked");
  },

  async "a phone that is revoked while an SOS waits behind its lock gets no order, and wipes itself"(team) {
    const ana = await team.member("ana", { hasTouch: true, isMobile: true });
    ana.setOnline(false);
    await ana.tap("SOS");
    const { x, y } = await ana.page.locator(".hold").boundingBox();
    await ana.devTools("Input.dispatchTouchEvent", { type: "touchStart", touchPoints: [{ x: x + 40, y: y + 40 }] });
    await ana.sees("Your SOS has not left yet.");
    await ana.devTools("Input.dispatchTouchEvent", { type: "touchEnd", touchPoints: [] });
    for (const name of ["Back", "Settings", "Lock now"]) await ana.tap(name);
    await ana.sees("Postern is locked");
    const [{ id }] = await team.desk("send", "--to", ana.name, "The order of the night");
    await team.admin("revoke", "--device", ana.name, "--yes");
    await ana.comeOnline();
    await ana.sees("This phone was removed");
    assert.deepEqual(await ana.files(), ["", ""]);
    let outcome;
    while (!outcome) outcome = (await team.desk("recv")).find((event) => event.id === id);
    assert.equal(outcome.state, "withheld");
  },

  async "an SOS of someone who was moved while offline goes to her new lead"(team) {
    const ana = await team.member("ana");
    ana.setOnline(false);
    await ana.tap("SOS");
    await ana.holdForSos();
    const lead = await moveToAnotherMission(team, ana);
    await ana.comeOnline();
    await ana.sees("Your SOS is on its way.");
    assert.deepEqual(await callsAt(team, lead), [true]);
  },

  async "an SOS behind the lock goes to her new lead, and to a lead's new phone"(team) {
    const ana = await team.member("ana");
    const lead = await callBehindTheLock(ana, () => moveToAnotherMission(team, ana));
    assert.deepEqual(await callsAt(team, lead), [true]);
    await ana.unlock();
    const newPhone = await callBehindTheLock(ana, () => replacePhone(team, lead));
    assert.deepEqual(await callsAt(team, newPhone), [true]);
    assert.equal(await ana.text("Your SOS").count(), 0);
  },

  async "the lock tells of an SOS that has reached nobody"(team) {
    const ana = await team.member("ana");
    await callBehindTheLock(ana, () => team.admin("revoke", "--device", team.hq, "--yes"));
    await ana.sees("Your SOS may not have got through.");
    await ana.unlock();
    await ana.page.locator("header .sos", { hasText: "may not have got through" }).click();
    for (const name of ["I no longer need help", "Tell them", "Back", "Settings"]) await ana.tap(name);
    while ((await ana.page.evaluate(() => caches.keys())).some((name) => name.includes("SOS")));
  },

  async "an SOS that is sent again to one who missed it stays taken up, and its end reaches all"(team) {
    const ben = `ben${team.suffix}`;
    await team.admin("--home", ben, "join", (await team.invite("ben")).invite);
    const ana = await team.member("ana");
    await ana.sees(ben);
    await ana.tap("SOS");
    await ana.holdForSos();
    const [sos] = await mailUntil(team, (mail) => mail.length > 0);
    await team.desk("send", "--to", ana.name, "--ack", sos.id);
    await ana.sees(`Your SOS is taken up by ${team.hq}.`);
    await replacePhone(team, ben);
    await ana.tap("Send to those who missed it");
    await ana.page.locator("article.own.sos").nth(1).waitFor();
    assert.match(await ana.page.locator("header .call").first().innerText(), /taken up/);
    for (const name of ["I no longer need help", "Tell them"]) await ana.tap(name);
    const [end] = await mailUntil(team, (mail) => mail.length > 0);
    assert.equal(end.message.text, "I no longer need help.");
  },

  async "the command serves the app's files with their headers, and nothing else"(team) {
    const pushKey = Buffer.alloc(65, 4).toString("base64url");
    await team.useAppServer("--push-key", pushKey);
    const ana = await team.member("ana");
    const get = (name, options) =>
      ana.page.evaluate(
        async ([name, options]) => {
          // The service worker answers only for the names that it keeps.
          const answer = await fetch(name, { cache: "no-store", ...options });
          return { status: answer.status, ...Object.fromEntries(answer.headers), body: await answer.text() };
        },
        [name, options],
      );
    const [page, config] = [await get("./"), await get("config.json")];
    assert.match(page["content-security-policy"], /^default-src 'self';.*; frame-ancestors 'none'$/);
    assert.deepEqual([page["cache-control"], page["x-content-type-options"]], ["no-cache", "nosniff"]);
    assert.match((await get(/page-\w+\.js/.exec(page.body)[0]))["cache-control"], /immutable/);
    assert.deepEqual(JSON.parse(config.body), { pushKey });
    assert.equal((await get("config.json", { headers: { "if-none-match": config.etag } })).status, 304);
    assert.equal((await get("config.json", { method: "POST" })).status, 405);
    assert.equal((await get("absent.js")).status, 404);
    assert.deepEqual(await ana.devTools("Page.getInstallabilityErrors"), { installabilityErrors: [] });

    const serve = (...words) => team.admin("app", "--listen", "127.0.0.1:0", ...words);
    await assert.rejects(serve("--dir", team.cluster.dir), { code: 2, stderr: /does not hold the app/ });
  },
};
