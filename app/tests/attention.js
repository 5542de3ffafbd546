// Nothing counts as read, and nothing is deleted or lost, unseen.

import assert from "node:assert/strict";
import { audit } from "./access.js";
import { sendBacklog } from "./lasting.js";

const reports = (count) => Array.from({ length: count }, (_, index) => `Report ${index}.`);
const unreadOn = async ({ page }) => parseInt((await page.title()).slice(1)) || 0;

async function lockAndUnlock(phone) {
  for (const name of ["Back", "Settings", "Lock now"]) await phone.tap(name);
  await phone.unlock();
}

export default {
  async "an order in a long backlog is one tap away, and what she jumps over stays unread"(team) {
    const ana = await team.member("ana");
    await sendBacklog(team, ana, reports(30));
    await team.desk("send", "--to", ana.name, "--ask-ack", "Leave now");
    await sendBacklog(team, ana, Array(700).fill("No news"));
    await ana.page.locator(".row").getByRole("img", { name: "Unread: 731" }).waitFor();
    await ana.open(team.hq);
    await ana.text("Please acknowledge: 1").click();
    await ana.tap("I have read this");
    await ana.text("New: ").click();
    await ana.sees("Report 0.");
    await ana.write("Leaving");
    await ana.sees("Sent, not yet delivered");
    assert((await unreadOn(ana)) > 690, await ana.page.title());
  },

  async "an open order shows in other conversations and in dialogs, and outlasts a deletion"(team) {
    const ana = await team.member("ana");
    await team.desk("send", "--to", ana.name, "--urgent", "Leave now");
    await sendBacklog(team, ana, reports(30));
    await ana.sees("Report 29.");
    await ana.open(team.hq);
    await ana.page.waitForFunction(() => !document.title.startsWith("(31)"));
    for (const name of ["About this conversation", "Delete this conversation"]) await ana.tap(name);
    await ana.page.getByRole("dialog").getByText("Please acknowledge").waitFor();
    await audit(ana);
    const unread = await unreadOn(ana);
    await ana.tap("Delete");
    await ana.page.getByRole("navigation").waitFor();
    await ana.open(team.mission);
    await audit(ana);
    await ana.text(`Please acknowledge: ${team.hq}`).click();
    await ana.sees("Leave now");
    assert.deepEqual(await ana.messages(), ["Leave now", ...reports(30).slice(-unread)]);
  },

  async "a draft outlasts a lock and a kill, under her key, and goes once"(team) {
    const ana = await team.member("ana");
    const [{ id }] = await team.desk("send", "--to", ana.name, "Is the road open?");
    await ana.open(team.hq);
    await ana.tap("Reply");
    await ana.attach({ "map.pdf": Buffer.from("A map") });
    await ana.page.getByLabel("Urgent").check();
    await ana.page.getByRole("textbox").pressSequentially("It is mined");
    await lockAndUnlock(ana);
    await ana.sees("Up to date.");
    await ana.kill();
    await ana.start();
    await ana.unlock();
    await ana.open(team.hq);
    await ana.sees("Add these files again: map.pdf");
    await audit(ana);
    assert((await ana.files()).every((file) => !file.includes("mined")));
    await ana.tap("Leave these files out");
    await ana.tap("Send");
    await ana.sees("Sent, not yet delivered");
    assert.deepEqual((await team.mail())[0].message, { text: "It is mined", reply_to: id, ask_ack: true });
    await lockAndUnlock(ana);
    await ana.open(team.hq);
    assert.equal(await ana.page.getByRole("textbox").inputValue(), "");
  },
};
