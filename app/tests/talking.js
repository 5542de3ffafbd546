import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";

function sendFile(team, phone, bytes) {
  const file = `${team.cluster.dir}/payload${team.suffix}`;
  fs.writeFileSync(file, bytes);
  return team.desk("send", "--to", phone.name, "--file", file);
}

export { sendFile };

export default {
  async "an order stands out until it is acknowledged, and its sender sees by whom"(team) {
    const ana = await team.member("ana");
    const ben = await team.member("ben");
    await ana.sees(ben.name);
    await ben.open(team.hq);
    await ana.open(team.mission);
    await ana.write("Leave by the north road", { asksAck: true });
    await ana.sees(`Delivered: ${ben.name}`);
    await ana.sees(`Sent, not yet delivered: ${team.hq}`);

    await ben.sees("Please acknowledge");
    assert.equal(await ben.page.title(), "(1) Postern");
    await ben.text(`Please acknowledge: ${team.mission}`).click();
    await ben.tap("I have read this");
    await ben.sees("Your acknowledgement: Delivered");
    assert.equal(await ben.page.locator(".asks").count(), 0);
    assert.equal(await ben.page.title(), "Postern");
    await ana.sees(`Acknowledged: ${ben.name}`);

    const [order, ...others] = await team.mail();
    assert.deepEqual([order.message, others], [{ text: "Leave by the north road", ask_ack: true }, []]);
    assert.equal(order.urgent, true);
    await team.desk("send", "--to", ana.name, "--ack", order.id);
    await ana.sees(`Acknowledged: ${ben.name} and ${team.hq}`);
  },

  async "an urgent text from the command asks to be acknowledged, and stays marked"(team) {
    const ana = await team.member("ana");
    await ana.open(team.hq);
    await team.desk("send", "--to", ana.name, "No news");
    const [{ id }] = await team.desk("send", "--to", ana.name, "--urgent", "Leave now");
    await ana.tap("I have read this");
    await ana.sees("Your acknowledgement: Sent, not yet delivered");
    assert.deepEqual(await ana.page.locator("article:has(.urgent) .text").allTextContents(), ["Leave now"]);
    const [ack] = await team.mail();
    assert.deepEqual([ack.message, ack.urgent], [{ ack: id }, undefined]);
  },

  async "replies quote what they answer, to and from the command"(team) {
    const ana = await team.member("ana");
    const [{ id }] = await team.desk("send", "--to", ana.name, "How many tents?");
    await ana.open(team.hq);
    await ana.tap("Reply");
    await ana.write("Forty");
    await ana.sees("Sent, not yet delivered");
    const [reply] = await team.mail();
    assert.deepEqual(reply.message, { text: "Forty", reply_to: id });
    await team.desk("send", "--to", ana.name, "--reply-to", reply.id, "On their way");
    await team.desk("send", "--to", ana.name, "--ack", "0".repeat(32));
    await ana.sees("Has read this");
    const quotes = await ana.page.locator("blockquote span").allTextContents();
    assert.deepEqual(quotes, ["How many tents?", "Forty", "A message that is not on this phone"]);
  },

  async "any payload shows, and what others write stays text"(team) {
    const ana = await team.member("ana");
    const markup = `<img src=x onerror="alert(1)"><b>bold</b> {name} \u202eevil`;
    const data = Buffer.concat([Buffer.from([0xff, 0]), randomBytes(3_000_000)]);
    for (const payload of [markup, team.site.files.get("icon-192.png"), data, "long ".repeat(50_000), ""]) {
      await sendFile(team, ana, payload);
    }
    await ana.open(team.hq);
    await ana.sees("An empty message");
    assert.deepEqual(await ana.messages(), [markup, "Picture", "File", "long ".repeat(2_000), "An empty message"]);
    assert.equal(await ana.page.locator(".text *").count(), 0);
    assert.equal(await ana.page.getByAltText("Picture").evaluate((it) => it.decode().then(() => it.naturalWidth)), 192);
    await ana.sees("Save the whole text (250 kB)");
    const [download] = await Promise.all([ana.page.waitForEvent("download"), ana.tap("Save (3 MB)")]);
    assert(fs.readFileSync(await download.path()).equals(data));
  },

  async "each message shows its true state"(team) {
    const ana = await team.member("ana");
    const [ben, { invite }] = [`ben${team.suffix}`, await team.invite("ben")];
    await ana.open(ben);
    await ana.write("Are you there?");
    await ana.sees("Not sent yet. Their phone is not set up");
    await team.admin("--home", ben, "join", invite);
    await ana.sees("Sent, not yet delivered");
    const [replaced] = await team.admin("device", "replace", ben, "--yes");
    await ana.sees("Not delivered. They have a new phone");
    await team.admin("--home", `${ben}-new`, "join", replaced.invite);
    await ana.tap("Send again");
    await ana.sees("Sent, not yet delivered");
    await team.admin("--home", `${ben}-new`, "recv");
    await ana.sees("Delivered");
  },

  async "notices, held mail and a suspension come in plain words"(team) {
    const ana = await team.member("ana");
    await ana.context.close();
    const [{ id }] = await team.desk("send", "--to", ana.name, "Go south");
    await team.desk("cancel", id);
    await team.desk("send", "--to", ana.name, "Go north");
    await team.admin("suspend", "--edge", `${team.hq}:${ana.name}`, "--yes");
    await ana.start();
    await ana.unlock();
    await ana.sees("Messages are on hold");
    await ana.open(team.hq);
    await ana.sees(`has put messages from ${team.hq} on hold`);
    await team.admin("resume", "--edge", `${team.hq}:${ana.name}`, "--yes");
    await ana.sees(`${team.hq} took something back before it reached you. Messages: 1.`);
    await ana.sees("Go north");
    assert.deepEqual(await ana.messages(), ["Go north"]);
    await ana.text("on hold").waitFor({ state: "detached" });

    await team.admin("suspend", "--device", ana.name, "--yes");
    await ana.sees("Your organization has paused this phone.");
    await team.admin("resume", "--device", ana.name, "--yes");
    await ana.sees("Up to date.");
  },
};
