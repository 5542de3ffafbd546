// Usage: CHROMIUM=PROGRAM node screenshot.js FOLDER, after `app/test`. Plays a short scene on two phones, and
// writes the manual's pictures.

import { Team } from "../tests/team.js";
import { startCluster } from "./local.js";

async function compose({ context }, pictures, path) {
  const sheet = await context.newPage();
  await sheet.setViewportSize({ width: 1170, height: 712 });
  const style = "width: 360px; border: 5px solid #0d1b24; border-radius: 22px";
  const images = pictures.map((png) => `<img style="${style}" src="data:image/png;base64,${png}">`);
  const head = `<meta name="viewport" content="width=device-width">`;
  await sheet.setContent(
    `${head}<body style="margin: 10px; display: flex; gap: 20px; align-items: start">${images.join("")}`,
  );
  await sheet.screenshot({ path });
  await sheet.close();
}

const cluster = await startCluster("127.0.0.1");
const team = await Team.start(cluster, "", ["North ridge", "Dispatch"]);
try {
  const options = { viewport: { width: 360, height: 680 }, deviceScaleFactor: 1.25, hasTouch: true, isMobile: true };
  const geolocation = { latitude: 12.50412, longitude: -3.25177, accuracy: 15 };
  const amina = await team.member("Amina", { ...options, permissions: ["geolocation"], geolocation });
  const ben = await team.member("Ben", options);
  const pictures = [];
  const take = async ({ page }) => pictures.push((await page.screenshot()).toString("base64"));

  await ben.open("Amina");
  await ben.write("The clinic has water for two days");
  await ben.open("North ridge");
  await ben.write("The river is over the south bridge");
  await amina.sees("The river");
  await team.desk("send", "--to", "Amina", "40 tents are on their way");
  await team.desk("send", "--mission", "North ridge", "--ask-ack", "Leave the valley by the north road before 16:00");
  await amina.sees("Please acknowledge");
  await take(amina);

  await amina.open("North ridge");
  amina.setOnline(false);
  await amina.write("Two trucks leave now");
  await amina.sees("No connection.");
  await take(amina);

  await ben.tap("I have read this");
  await team.desk("recv");
  await ben.page.evaluate(() => localStorage.setItem("language", "ar"));
  await ben.page.reload();
  await ben.unlock();
  await ben.open("North ridge");
  await ben.write("وصلنا إلى المخيم الشمالي");
  await amina.comeOnline();
  await ben.sees("أُرسلت ولم تُسلَّم بعد");
  await team.desk("recv");
  await ben.page.locator(".own .tone-sent").waitFor({ state: "detached" });
  await take(ben);

  await compose(ben, pictures.splice(0), `${process.argv[2]}/app.png`);

  await amina.tap("SOS");
  await amina.page.getByLabel("Send my position with it").check();
  await amina.page.getByLabel("What has happened?").fill("The truck has overturned");
  await amina.sees("Within");
  await take(amina);
  await amina.holdForSos();
  const dana = await team.startDutyDesk();
  await dana.page.getByRole("button", { name: "Take it up" }).first().click();
  await amina.sees("is taken up by");
  await take(amina);
  await ben.page.locator("header .call.sos").click();
  await ben.sees("12.50412");
  await take(ben);
  await compose(ben, pictures.splice(0), `${process.argv[2]}/sos.png`);
} finally {
  await team.stop().finally(cluster.stop);
}
