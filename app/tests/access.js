import assert from "node:assert/strict";
import axe from "axe-core";
import { PASSPHRASE } from "./phone.js";

/** By axe's rules, with the contrast of 7:1 that sunlight calls for. And nothing may stick out sideways. */
export async function audit({ page }) {
  for (const colorScheme of ["dark", "light"]) {
    await page.emulateMedia({ colorScheme });
    await page.evaluate(axe.source);
    const rules = { "color-contrast-enhanced": { enabled: true }, "target-size": { enabled: true } };
    const { violations } = await page.evaluate((rules) => window.axe.run({ rules }), rules);
    assert.deepEqual(
      violations.flatMap(({ id, nodes }) => nodes.map((node) => `${id}: ${node.html} ${node.failureSummary}`)),
      [],
    );
  }
  const wide = await page
    .locator("html, .scroller, dialog, .file")
    .evaluateAll((all) => all.filter((it) => it.scrollWidth > it.clientWidth).length);
  assert.equal(wide, 0);
}

async function tabTo({ page }, target) {
  await target.waitFor();
  for (let presses = 0; !(await target.evaluate((it) => it === document.activeElement)); presses++) {
    assert(presses < 20, "the keyboard does not get there");
    await page.keyboard.press("Tab");
  }
}

export default {
  async "each screen suits a screen reader, from 320 px to a desk, and right to left"(team) {
    const ana = await team.phone("ana", { viewport: { width: 320, height: 480 } }).start();
    await ana.page.getByLabel("Or paste the invite").fill((await team.invite("ana")).invite);
    await audit(ana);
    await ana.join();
    await team.awaitContact(team.hq, ana.name);
    await team.desk("send", "--mission", team.mission, "--ask-ack", `غادروا الآن ${"W".repeat(60)}`);
    await ana.sees("Please acknowledge");
    await audit(ana);
    await ana.open(team.mission);
    await audit(ana);
    ana.setOnline(false);
    await ana.write("We are leaving");
    await ana.sees("No connection.");
    await ana.page.setViewportSize({ width: 1440, height: 900 });
    await ana.page.getByRole("navigation").waitFor();
    await audit(ana);
    await ana.tap("Settings");
    await audit(ana);

    await ana.page.getByLabel("Language").selectOption("ar");
    await ana.page.locator("html[lang=ar][dir=rtl]").waitFor({ state: "attached" });
    await audit(ana);
    await ana.page.reload();
    await ana.sees("التطبيق مقفل");
    await ana.page.setViewportSize({ width: 320, height: 640 });
    await audit(ana);
    await ana.unlock();
    await ana.open(team.mission);
    await audit(ana);
    const [theirs, hers] = await Promise.all((await ana.page.locator("article").all()).map((it) => it.boundingBox()));
    assert(hers.x < theirs.x);
    const directions = await ana.page
      .locator(".text")
      .evaluateAll((all) => all.map((it) => getComputedStyle(it).direction));
    assert.deepEqual(directions, ["rtl", "ltr"]);
  },

  async "the keyboard alone unlocks, acknowledges and writes"(team) {
    const ana = await team.member("ana");
    const {
      page,
      page: { keyboard },
    } = ana;
    const [{ id }] = await team.desk("send", "--to", ana.name, "--ask-ack", "Report by noon");
    await page.reload();
    await page.locator("[type=password]:focus").waitFor();
    await keyboard.type(`${PASSPHRASE}\n`);
    for (const name of ["Report by noon", "I have read this"]) {
      await tabTo(ana, page.getByRole("button", { name }));
      await keyboard.press("Enter");
    }
    await tabTo(ana, page.getByRole("textbox"));
    await keyboard.type("All well");
    await keyboard.press("Shift+Enter");
    await keyboard.type("here\n");
    await page.locator(".own .tone-sent").waitFor();
    assert.deepEqual(
      (await team.mail()).map((it) => it.message ?? it.text),
      [{ ack: id }, "All well\nhere"],
    );
    await tabTo(ana, page.getByRole("button", { name: "Back" }));
    await keyboard.press("Enter");
    await page.locator(".row:focus").waitFor();
  },
};
