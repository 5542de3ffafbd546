import assert from "node:assert/strict";
import fs from "node:fs";

/** A film of the QR code that the command draws, in the format of Chromium's stand-in for a camera. */
function filmOf(drawing) {
  const lines = drawing
    .split("\n")
    .filter((line) => line.includes("[30;107m"))
    .map((line) => line.replace(/[^ ▀▄█]/g, ""));
  const [width, height, scale, margin] = [1280, 720, 5, 60];
  const frame = Buffer.alloc(width * height * 1.5, 128).fill(220, 0, width * height);
  for (let y = 0; y < lines.length * 2 * scale; y++) {
    const row = Math.floor(y / scale);
    for (let x = 0; x < lines[0].length * scale; x++) {
      if ((row % 2 ? "▄█" : "▀█").includes(lines[row >> 1][Math.floor(x / scale)]))
        frame[(y + margin) * width + x + margin] = 30;
    }
  }
  return Buffer.concat([Buffer.from(`YUV4MPEG2 W${width} H${height} F5:1 Ip A1:1 C420jpeg\nFRAME\n`), frame]);
}

export default {
  async "a link joins, after a first load of under 1.5 MB that tells the server no secret"(team, context) {
    const { link, invite } = await team.invite("ana");
    const ana = await team.phone("ana").start(link);
    await ana.page.getByLabel("Choose a passphrase").fill("short");
    await ana.tap("Join");
    await ana.sees("at least 10 characters");
    await ana.join();
    await Promise.all(["Up to date.", team.mission, team.hq].map((words) => ana.sees(words)));
    await ana.sees("The browser may delete your messages");

    await ana.page.evaluate(() => navigator.serviceWorker.ready);
    const bytes = team.site.log.reduce((sum, request) => sum + request.bytes, 0);
    context.diagnostic(`first load: ${bytes} bytes`);
    assert(bytes < 1_500_000);
    assert(!JSON.stringify(team.site.log).includes(invite.slice(0, 20)));
    assert.equal(ana.page.url(), team.site.url);
    assert.deepEqual(await ana.devTools("Page.getInstallabilityErrors"), { installabilityErrors: [] });
  },

  async "the camera reads the QR code that the command draws"(team) {
    const words = ["device", "add", `ana${team.suffix}`, "--mission", team.mission, "--app", team.site.url, "--qr"];
    const film = `${team.cluster.dir}/invite.y4m`;
    fs.writeFileSync(film, filmOf((await team.cluster.run(...words)).stderr));
    const args = ["--use-fake-device-for-media-stream", `--use-file-for-fake-video-capture=${film}`];
    const ana = await team.phone("ana", { args, permissions: ["camera"] }).start();
    await ana.tap("Scan the invite's QR code");
    await ana.sees("Your invite is here.");
    await ana.join();
    await ana.sees(ana.name);
  },

  async "a torn invite and a used one are refused, and the next one joins"(team) {
    const used = await team.invite("thief");
    await team.admin("--home", `thief${team.suffix}`, "join", used.invite);
    const ana = await team.phone("ana").start(used.link.slice(0, 90));
    await ana.join();
    await ana.sees("That is not a whole invite.");
    await ana.page.getByLabel("Or paste the invite").fill(used.link);
    await ana.join();
    await ana.sees("This invite does not work");
    await Promise.all([ana.page.waitForEvent("load"), ana.tap("Use another invite")]);
    await ana.page.getByLabel("Or paste the invite").fill(used.invite);
    await ana.join();
    await ana.sees("This invite does not work");
    await ana.page.goto((await team.invite("ana")).link);
    await ana.sees("The invite that you tried earlier does not work");
    await Promise.all([ana.page.waitForEvent("load"), ana.tap("Use the invite from this link")]);
    await ana.join();
    await ana.sees(ana.name);
  },

  async "a passkey locks it, and only its user opens it"(team) {
    const ana = await team.phone("ana").start("about:blank");
    await ana.devTools("WebAuthn.enable");
    const abilities = { hasResidentKey: true, hasUserVerification: true, isUserVerified: true, hasPrf: true };
    const options = { protocol: "ctap2", transport: "internal", ...abilities };
    const authenticator = await ana.devTools("WebAuthn.addVirtualAuthenticator", { options });
    await ana.page.goto((await team.invite("ana")).link);
    await ana.tap("Join with fingerprint or screen lock instead");
    for (const isUserVerified of [true, false]) {
      await ana.tap("Settings");
      await ana.tap("Lock now");
      await ana.devTools("WebAuthn.setUserVerified", { ...authenticator, isUserVerified });
      await ana.tap("Unlock");
      await ana.sees(isUserVerified ? "Up to date." : "did not go through");
    }
  },

  async "a forgotten passphrase opens nothing, and a new invite's link starts afresh"(team) {
    const ana = await team.member("ana");
    await ana.context.close();
    const [{ link }] = await team.admin("device", "replace", ana.name, "--yes", "--app", team.site.url);
    await ana.start(link);
    await ana.unlock("four rested field workers");
    await ana.sees("That does not unlock it.");
    await ana.tap("I cannot unlock it");
    await Promise.all([ana.page.waitForEvent("load"), ana.tap("Erase everything")]);
    await ana.sees("Your invite is here.");
    await ana.join();
    await ana.sees("Up to date.");
  },

  async "a stolen phone gets none of last night's orders, and wipes itself"(team) {
    const ana = await team.member("ana");
    await team.desk("send", "--to", ana.name, "The order of the day");
    await ana.sees("The order of the day");
    await ana.context.close();
    const [{ id }] = await team.desk("send", "--to", ana.name, "The order of the night");
    await team.admin("revoke", "--device", ana.name, "--yes");
    await ana.start();
    await ana.unlock();
    await ana.sees("This phone was removed");
    assert.deepEqual(await ana.files(), ["", ""]);
    assert.doesNotMatch(await ana.page.content(), /order of the/);
    let outcome;
    while (!outcome) outcome = (await team.desk("recv")).find((event) => event.id === id);
    assert.equal(outcome.state, "withheld");
    await ana.page.reload();
    await ana.sees("Your organization has removed this phone");
  },

  async "a colleague's invite outlasts the wipe in no window"(team) {
    const ana = await team.member("ana");
    const [{ link }, first, second] = [await team.invite("ben"), ana.page, await ana.context.newPage()];
    await second.goto(link);
    await second.getByText("Postern is open in another window").waitFor();
    await first.goto(link);
    await ana.sees("takes no further invite");
    await team.admin("revoke", "--device", ana.name, "--yes");
    for (const [page, button] of [
      [first, "Use another invite"],
      [second, "Use it here"],
    ]) {
      ana.page = page;
      await ana.tap(button);
      await ana.sees("Welcome to Postern");
      assert.equal(await ana.text("Your invite is here.").count(), 0);
    }
  },

  async "a phone that is revoked while it is open wipes itself at once"(team) {
    const ana = await team.member("ana");
    await ana.open(team.hq);
    await ana.write("Our position");
    await team.admin("revoke", "--device", ana.name, "--yes");
    await ana.sees("This phone was removed");
    assert.deepEqual(await ana.files(), ["", ""]);
    assert.doesNotMatch(await ana.page.content(), /Our position/);
  },
};
