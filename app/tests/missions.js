// Her missions, her orders, and finding and erasing messages.

import assert from "node:assert/strict";
import { audit } from "./access.js";
import { sendBacklog } from "./lasting.js";

async function hitsAre(phone, ...patterns) {
  const hits = phone.page.locator(".hit");
  await Promise.all(patterns.map((hasText, index) => hits.nth(index).filter({ hasText }).waitFor()));
  await hits.nth(patterns.length).waitFor({ state: "detached" });
}

export default {
  async "a listener sees her mission and its lead from the start, and is told of a move and a leaving"(team) {
    const harbour = `harbour${team.suffix}`;
    for (const mission of [team.mission, harbour]) {
      await team.admin("mission", "join", mission, team.hq, "--lead");
      await team.admin("mission", "set", mission, "--talk", "announce", "--yes");
    }
    const ana = await team.phone("ana").start((await team.invite("ana")).link);
    await ana.join();
    await Promise.all([ana.sees(`You hear from ${team.hq}`), ana.sees("Up to date.")]);
    assert.deepEqual(await ana.page.locator(".row .name").allTextContents(), [`\u2068${team.mission}\u2069`]);
    assert.equal(await ana.page.title(), "Postern");
    await ana.tap("SOS");
    await ana.sees("no SOS can go");
    await ana.tap("Close");

    const row = (mission, hasText) => ana.page.locator(".row", { hasText: mission }).filter({ hasText }).waitFor();
    await team.admin("mission", "move", team.mission, harbour, ana.name, "--yes");
    await Promise.all([row(team.mission, "no longer in this mission"), row(harbour, "now in this mission")]);
    await audit(ana);
    await ana.context.close();
    await team.admin("mission", "leave", harbour, ana.name, "--yes");
    await ana.start();
    await ana.unlock();
    await row(harbour, "no longer in this mission");
    assert.equal(await ana.page.title(), "(3) Postern");
  },

  async "a lead sees who has not acknowledged, and takes her order back"(team) {
    const ana = await team.member("ana");
    const ben = await team.member("ben");
    await ana.sees(ben.name);
    await ana.open(team.mission);
    await ana.write("Cross the river", { asksAck: true });
    await ana.sees("Yet to acknowledge, 2 of 2");
    await ben.open(team.mission);
    await ben.tap("I have read this");
    await ana.sees(`Yet to acknowledge, 1 of 2: ${team.hq}`);
    await audit(ana);

    await ana.tap("Take this order back");
    await ana.tap("Take it back");
    await ana.sees(`Taken back: ${team.hq}`);
    await ben.page.locator("article.asks", { hasText: "Cross the river" }).getByText("do not act on it").waitFor();
    await ana.sees(`Sent, not yet delivered: ${team.hq}`);
    assert.deepEqual(
      (await team.mail()).map(({ message }) => message.text),
      ["I take this order back. If you have it, do not act on it."],
    );
    await ana.tap("Back");
    await ana.tap("Orders");
    await hitsAre(ana, "Acknowledged by 0 of 2", "You have taken this back");
  },

  async "she finds a message far back by its words, and lists her orders"(team) {
    const ana = await team.member("ana");
    await team.desk("send", "--to", ana.name, "--ask-ack", "Rendez-vous à l'ÉCOLE du nord");
    await team.desk("send", "--mission", team.mission, "المَدْرَسَة مغلقة");
    await sendBacklog(team, ana, Array(700).fill("No news"));
    await team.desk("send", "--mission", team.mission, "--urgent", "Leave now");
    await ana.sees("Leave now");
    const search = (words) => ana.page.getByRole("searchbox").fill(words);
    await search("المدرسة");
    await hitsAre(ana, "مغلقة");
    await search("nord south");
    await ana.sees("No such name or message.");
    await search("news");
    await ana.sees("There are more.");
    await search("nord ecole");
    await hitsAre(ana, "Rendez-vous");
    await audit(ana);
    await ana.page.locator(".hit").click();
    await ana.page.locator(".sought").getByRole("button", { name: "I have read this" }).click();
    await ana.tap("Back");
    await search("");
    await ana.tap("Orders");
    await hitsAre(ana, /Leave now.*Please acknowledge/, /Rendez-vous.*Acknowledged/);
    await audit(ana);
  },

  async "old messages are erased once she has agreed, but none that is unread, open or unsent"(team) {
    const ana = await team.member("ana");
    await team.desk("send", "--to", ana.name, "Read long ago");
    await team.desk("send", "--to", ana.name, "--ask-ack", "Still open");
    await team.desk("send", "--mission", team.mission, "Never seen");
    await ana.sees("Never seen");
    await ana.open(team.hq);
    await ana.write("Sent long ago");
    await ana.sees("Sent, not yet delivered");
    await ana.page.waitForFunction(() => document.title === "(1) Postern");
    ana.setOnline(false);
    await ana.write("Not left yet");
    const aged = Date.now() + 3_000;
    await ana.tap("Back");
    await ana.tap("Settings");
    await ana.page.waitForFunction((time) => Date.now() > time, aged);
    await ana.chooseSeconds("Erase messages after", 1);
    await ana.tap("Erase old messages");
    await ana.text("Erase old messages").waitFor({ state: "detached" });
    await ana.tap("Close");
    await ana.sees("Never seen");
    await ana.open(team.hq);
    await ana.text("Read long ago").waitFor({ state: "detached" });
    assert.deepEqual(await ana.messages(), ["Still open", "Not left yet"]);
  },
};
