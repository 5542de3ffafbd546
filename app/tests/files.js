import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import { crc32, deflateSync } from "node:zlib";
import { audit } from "./access.js";
import { installed, restartOnFullDisk } from "./lasting.js";

const MB = 1_000_000;
const PLACE = "taken at 12.3N 45.6E";

const fileOn = (phone, name) => phone.page.getByRole("group", { name });
const tapOn = (phone, file, name) => fileOn(phone, file).getByRole("button", { name }).first().click();
const widthOf = (picture) => picture.evaluate((it) => it.decode().then(() => it.naturalWidth));
const storedBytes = async (phone) => (await phone.files())[0].length;

async function save(phone, name) {
  const [download] = await Promise.all([phone.page.waitForEvent("download"), tapOn(phone, name, "Save")]);
  return fs.readFileSync(await download.path());
}

async function restart(phone, chat) {
  await phone.kill();
  await phone.start();
  await phone.unlock();
  await phone.open(chat);
}

/** A JPEG of 3,200 by 2,400 that says where it was taken. */
async function takePhoto({ page }) {
  const address = await page.evaluate(() => {
    const canvas = Object.assign(document.createElement("canvas"), { width: 3_200, height: 2_400 });
    Object.assign(canvas.getContext("2d"), { fillStyle: "teal" }).fillRect(0, 0, 3_200, 1_500);
    return canvas.toDataURL("image/jpeg");
  });
  const photo = Buffer.from(address.split(",")[1], "base64");
  const comment = Buffer.from([0xff, 0xfe, 0, PLACE.length + 2, ...Buffer.from(PLACE)]);
  return Buffer.concat([photo.subarray(0, 2), comment, photo.subarray(2)]);
}

/** A PNG of one bit a pixel. */
function blackSquare(side) {
  const number = (value) => Buffer.from(value.toString(16).padStart(8, "0"), "hex");
  const chunk = (kind, ...parts) => {
    const body = Buffer.concat([Buffer.from(kind), ...parts]);
    return Buffer.concat([number(body.length - 4), body, number(crc32(body))]);
  };
  return Buffer.concat([
    Buffer.from("89504e470d0a1a0a", "hex"),
    chunk("IHDR", number(side), number(side), Buffer.from([1, 0, 0, 0, 0])),
    chunk("IDAT", deflateSync(Buffer.alloc((side / 8 + 1) * side))),
    chunk("IEND"),
  ]);
}

export default {
  async "photos and files that she sends offline outlast a kill, and arrive"(team) {
    const ana = await team.member("ana", { viewport: { width: 320, height: 640 } });
    const ben = await team.member("ben");
    await ana.sees(ben.name);
    await installed(ana);
    ana.setOnline(false);
    await ana.open(team.mission);
    const files = { "bridge.jpg": await takePhoto(ana), "film.mp4": randomBytes(3 * MB), empty: Buffer.alloc(0) };
    await ana.attach({ ...files, mistake: Buffer.from("no") });
    await ana.page.getByRole("button", { name: /Leave out .mistake/ }).click();
    await audit(ana);
    await ana.write("The bridge");
    await ana.sees("Not sent yet: 1.");
    await restart(ana, team.mission);
    await ana.page.locator(".picture").scrollIntoViewIfNeeded();
    assert.equal(await widthOf(ana.page.getByAltText("Picture")), 480);

    await ana.comeOnline();
    await ana.sees(`Delivered: ${ben.name}`);
    assert.equal((await team.mail())[0].text, "The bridge");
    await ana.sees(`Arrived, but its files not yet: ${team.hq}`);
    const { "bridge.jpg": photo, ...others } = await team.savedFiles();
    assert.deepEqual(others, { "film.mp4": files["film.mp4"], empty: files.empty });
    assert(!photo.includes(PLACE));
    await ana.sees(`Delivered: ${ben.name} and ${team.hq}`);
    await restart(ben, team.mission);
    await ben.page.locator(".picture").scrollIntoViewIfNeeded();
    assert.equal(await widthOf(ben.page.getByAltText("Picture")), 1_600);
    assert((await save(ben, "film.mp4")).equals(files["film.mp4"]));
    await audit(ben);

    await ana.open(team.hq);
    await ana.attach({ "bridge.jpg": files["bridge.jpg"] });
    await ana.page.getByLabel("Smaller photos").uncheck();
    await ana.tap("Send");
    await ana.sees("Sent, not yet delivered");
    assert.deepEqual(await team.savedFiles(), { "bridge.jpg": files["bridge.jpg"] });
  },

  async "pictures are cleaned by their contents, and every other file is named"(team) {
    const ana = await team.member("ana");
    const drawn = async (type) => {
      const address = await ana.page.evaluate((type) => document.createElement("canvas").toDataURL(type), type);
      return Buffer.concat([Buffer.from(address.split(",")[1], "base64"), Buffer.from(PLACE)]);
    };
    const clean = {
      "a.pdf": await drawn("image/jpeg"),
      b: await drawn("image/png"),
      "c.webp": await drawn("image/webp"),
    };
    const others = { "d.jpg": Buffer.from(`\0\0\0\x18ftypheic${PLACE}`), "e.mp4": Buffer.from(PLACE) };
    await ana.open(team.hq);
    await ana.attach({ ...clean, ...others });
    await ana.sees("with any location in it: d.jpg and e.mp4");
    await audit(ana);
    await ana.tap("Send");
    await ana.sees("Sent, not yet delivered");
    const located = Object.entries(await team.savedFiles()).map(([name, bytes]) => [name, bytes.includes(PLACE)]);
    assert.deepEqual(Object.fromEntries(located), {
      "a.pdf": false,
      b: false,
      "c.webp": false,
      "d.jpg": true,
      "e.mp4": true,
    });
  },

  async "a large file waits until she asks, and goes on where it was after a kill"(team) {
    const ana = await team.member("ana");
    await installed(ana);
    const files = { "film.mp4": randomBytes(12 * MB), "other.mp4": randomBytes(11 * MB), "note.txt": "Look" };
    await team.sendFiles(ana, "Three files", files);
    await ana.open(team.hq);
    assert.equal(String(await save(ana, "note.txt")), "Look");
    assert((await storedBytes(ana)) < MB);

    ana.bytesLeft = 9 * MB;
    await tapOn(ana, "film.mp4", "Get it (12 MB)");
    await ana.sees("No connection.");
    await ana.sees("MB of 12 MB");
    await audit(ana);
    await tapOn(ana, "film.mp4", "Later");
    await ana.comeOnline();
    await team.desk("send", "--to", ana.name, "No hurry");
    await ana.sees("No hurry");
    ana.setOnline(false);
    await tapOn(ana, "film.mp4", "Get it");
    await ana.sees("Later");
    await restart(ana, team.hq);
    await ana.comeOnline(11 * MB);
    assert((await save(ana, "film.mp4")).equals(files["film.mp4"]));

    await ana.comeOnline();
    await tapOn(ana, "other.mp4", "Decline");
    await ana.tap("Decline the file");
    const ends = {};
    while (Object.keys(ends).length < 3) {
      for (const { event, name, state } of await team.desk("recv")) if (event === "file_outcome") ends[name] = state;
    }
    assert.deepEqual(ends, { "film.mp4": "delivered", "other.mp4": "declined", "note.txt": "delivered" });
    for (const name of ["About this conversation", "Delete this conversation", "Delete", "Settings"])
      await ana.tap(name);
    assert((await storedBytes(ana)) < MB);

    await ana.page.getByLabel("without asking").click();
    await ana.page.getByRole("checkbox", { checked: false }).waitFor();
    await ana.tap("Close");
    const [{ id }] = await team.sendFiles(ana, "Again", { "note.txt": "Look" });
    await ana.open(team.hq);
    await ana.sees("Not on this phone yet.");
    await assert.rejects(team.desk("cancel", id), { stdout: /too_late/ });
    await tapOn(ana, "note.txt", "Get it");
    await ana.sees("Its sender took it back.");
  },

  async "she sees how far her file has got, and can stop it"(team) {
    const ana = await team.member("ana");
    await ana.open(team.hq);
    ana.bytesLeft = 12 * MB;
    await ana.attach({ "film.mp4": randomBytes(30 * MB) });
    await ana.write("The wrong film");
    await ana.sees("Not sent yet: 1.");
    await ana.sees("Files are still going out.");
    await ana.sees("MB of 30 MB");
    assert.equal((await team.mail()).length, 1);
    await ana.tap("Stop sending");
    await ana.tap("Stop it");
    await ana.sees("Asked to stop, but it may still arrive");
    await ana.comeOnline();
    await ana.sees("Taken back");
    // Being caught up does not wait for files, so that line may come first too.
    const news = (await team.desk("recv", "--save", "in")).filter(({ event }) => event !== "caught_up");
    assert.deepEqual(
      news.map(({ event, state }) => [event, state]),
      [["file_skipped", "cancelled"]],
    );
  },

  async "others' files never run, are encrypted in the store, and go with a revocation"(team) {
    const ana = await team.member("ana", { viewport: { width: 360, height: 2_400 } });
    await ana.page.evaluate(() => {
      const create = URL.createObjectURL;
      window.types = new Set();
      URL.createObjectURL = (blob) => (window.types.add(blob.type), create(blob));
    });
    const script = `<svg xmlns="http://www.w3.org/2000/svg" width="9" height="9"><script>throw "ran"</script></svg>`;
    const markup = "<img src=x onerror=alert(1)>.html";
    const files = { [markup]: script, "a.svg": script, "b.png": script, "c\u202egnp.exe": script };
    await team.sendFiles(ana, "Open these", { ...files, "vast.png": blackSquare(16_000), "map.png": blackSquare(80) });
    await ana.open(team.hq);
    await ana.page.getByRole("button", { name: "Save" }).nth(5).waitFor();
    await ana.page.waitForFunction(() => document.querySelectorAll(".picture").length === 1);
    assert.equal(await widthOf(ana.page.locator("article img")), 80);
    const names = await ana.page.locator(".file bdi").allTextContents();
    assert.deepEqual(names, [markup, "a.svg", "b.png", "cgnp.exe", "vast.png", "map.png"]);
    for (const name of [markup, "a.svg"]) assert.equal(String(await save(ana, name)), script);
    assert.deepEqual(await ana.page.evaluate(() => [...window.types]), ["image/png", "application/octet-stream"]);

    assert((await ana.files()).every((file) => !file.includes("<script>") && !file.includes("map.png")));
    const address = await ana.page.locator("article img").getAttribute("src");
    await team.admin("revoke", "--device", ana.name, "--yes");
    await ana.sees("This phone was removed");
    assert.deepEqual(await ana.files(), ["", ""]);
    await assert.rejects((await ana.context.newPage()).goto(address));
  },

  async "a file that has no room holds up no message, and one that she sends stays in her draft"(team) {
    const ana = await team.member("ana");
    await installed(ana);
    await restartOnFullDisk(ana, 6 * MB);
    await ana.open(team.hq);
    const film = randomBytes(8 * MB);
    await team.sendFiles(ana, "A film", { "film.mp4": film });
    await ana.sees("This phone has no room for it.");
    await ana.attach({ "own.mp4": film });
    await ana.write("Mine");
    await ana.sees("Not done: this phone's storage is full.");
    await team.desk("send", "--to", ana.name, "Leave now");
    await ana.sees("Leave now");

    await ana.devTools("Storage.overrideQuotaForOrigin", { origin: new URL(team.site.url).origin });
    assert((await save(ana, "film.mp4")).equals(film));
    await ana.tap("Send");
    await ana.sees("Sent, not yet delivered");
    assert.deepEqual(await team.savedFiles(), { "own.mp4": film });
  },
};
