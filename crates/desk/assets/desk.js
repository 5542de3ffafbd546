// The frame around the views, and the loop that keeps all of it live.

import { alarms, sound, soundTest } from "./alarm.js";
import { composer, forgetDraft } from "./composer.js";
import { el, fill } from "./dom.js";
import { forgetFiles } from "./files.js";
import { showGate } from "./gate.js";
import { history } from "./history.js";
import { logOut, logins, me } from "./login.js";
import { order } from "./order.js";
import { act, badge, button, counted, desk, get, name, now, searchBox } from "./parts.js";
import { people } from "./people.js";
import { clock, failure, inert, languagePicker, t } from "./words.js";

const VIEWS = { history, people: () => people(false), positions: () => people(true), person: history, order };
const RETRY_MS = 1_000;
/** Between two fetches of the same thing, however busy the desk is. */
const PAUSE_MS = 100;
/** For ages, and for the missions' sizes. */
const REDRAW_MS = 10_000;
const LOGIN_WARNING_MS = 10 * 60_000;
const MISSIONS_SHOWN_MAX = 200;

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
// A browser does not freeze a hidden tab that holds a lock.
navigator.locks.request("awake", { mode: "shared" }, () => new Promise(() => {}));

/** Ends the loops of the frame that is on screen. */
let closeFrame = () => {};

function leave(hasEnded) {
  closeFrame();
  forgetFiles();
  Object.assign(desk, { mission: null, missions: [], people: 0 });
  showGate(openFrame, hasEnded);
}

/** Returns a function that has `job` run soon. Runs never overlap, and no request is lost. */
function coalesced(job) {
  let isRunning, isDue;
  return async () => {
    isDue = true;
    if (isRunning) return;
    for (isRunning = true; isDue; await sleep(PAUSE_MS)) {
      isDue = false;
      await job();
    }
    isRunning = false;
  };
}

function openFrame() {
  closeFrame();
  let isOpen = true;
  let page, view, timer;
  const [calls, writing] = [alarms(), composer()];
  const [nav, status, duty, troubles] = [el("nav"), el("span.status"), el("div.card.duty"), el("div.troubles", { role: "status" })];
  const [main, failed, missionList] = [el("main"), el("p.error"), el("div.list")];
  const missionSearch = searchBox(t("missions.search"), drawMissions);

  const reload = coalesced(async () => {
    const asked = view;
    try {
      const draw = isOpen && (await asked.load());
      if (!isOpen || asked !== view) return;
      draw();
      failed.textContent = "";
    } catch (error) {
      if (!error.code) throw error;
      if (asked === view) failed.textContent = failure(error);
    }
  });

  desk.refresh = (inMs) => {
    clearTimeout(timer);
    if (inMs > 0) timer = setTimeout(reload, inMs);
    else reload();
  };
  desk.compose = writing.writeTo;
  desk.show = (next, argument) => {
    [page, view] = [next, VIEWS[next](argument)];
    main.replaceChildren(failed, view.node);
    main.scrollTo(0, 0);
    const link = (to) => button(`to-${to}`, t(`nav.${to}`), () => desk.show(to), { ariaCurrent: to === page ? "page" : null });
    fill(nav, ["history", "people", "positions"].map(link));
    reload();
  };

  function drawMissions() {
    const choose = (mission) => {
      desk.mission = mission;
      writing.followMission();
      drawMissions();
      desk.show(["people", "positions"].includes(page) ? page : "history");
    };
    const row = (mission, label, count) => button("choice", counted(label, count), () => choose(mission), { ariaPressed: mission === desk.mission });
    const wanted = missionSearch.value.trim().toLowerCase();
    const found = desk.missions.filter((it) => it.name.toLowerCase().includes(wanted));
    missionSearch.hidden = desk.missions.length < 12;
    fill(
      missionList,
      row(null, el("span", t(me.missions ? "missions.own" : "missions.all")), desk.people),
      found.slice(0, MISSIONS_SHOWN_MAX).map((it) => row(it.name, name(it.name), it.members)),
      found.length > MISSIONS_SHOWN_MAX && el("small", t("missions.more", { count: found.length - MISSIONS_SHOWN_MAX })),
    );
  }

  const quit = () => (logOut(), leave(false));

  function drawNews(news) {
    calls.show(news.sos);
    // The same cause often stops several of the desk's jobs.
    const causes = Object.entries(news.troubles).filter(([, cause], index, all) => all.findIndex((it) => it[1] === cause) === index);
    const isDeaf = "receiving" in news.troubles;
    sound(news.sos.count + news.sos.elsewhere ? "sos" : isDeaf ? "deaf" : null);
    const left = me.endsAt - Date.now();
    fill(
      troubles,
      causes.map(([kind, cause]) => el(`p.bad.${kind}`, el("strong", t(`trouble.${kind}`)), el("bdi", { lang: "en" }, cause))),
      news.held.count > 0 && el("p.warn.held", el("strong", t("trouble.held", news.held)), el("bdi", news.held.some.slice(0, 8).map(inert).join(", "))),
      left < LOGIN_WARNING_MS && el("p.warn", el("strong", t("login.ends", { time: clock(now() + left) })), button("renew", t("login.renew"), quit)),
    );
    fill(status, causes.length ? badge("bad", t("status.trouble")) : badge("good", t("status.live")), el("time", clock(news.now)));
    const mayEnd = (it) => it.id !== me.id && (!me.missions || it.name === me.name);
    const row = (it) => el("p", name(it.name), mayEnd(it) && button("danger.end", t("login.end"), () => act(`/v1/logins/${it.id}/end`)));
    fill(duty, el("h2", t("on_duty")), news.on_duty.map(row));
  }

  async function follow() {
    let seen, asked = 0, listed = "";
    while (isOpen) {
      try {
        const news = await get("/v1/news", { seen });
        if (!isOpen) return;
        desk.offset = news.now - Date.now();
        drawNews(news);
        const isDue = Date.now() - asked > (desk.missions.length ? REDRAW_MS : RETRY_MS);
        if (news.version !== seen || isDue) reload();
        if (isDue) {
          asked = Date.now();
          const all = await get("/v1/missions");
          if (isOpen && listed !== (listed = JSON.stringify(all))) (Object.assign(desk, all), drawMissions(), writing.listMissions());
        }
        if (seen !== (seen = news.version) && !document.hidden) await sleep(PAUSE_MS);
      } catch (error) {
        if (!isOpen) return;
        if (!error.code) reportError(error);
        seen = undefined;
        fill(status, badge("bad", t("status.offline")));
        fill(troubles, el("p.bad.offline", el("strong", t("trouble.offline"))));
        sound(calls.node.hidden ? "deaf" : "sos");
        await sleep(RETRY_MS);
      }
    }
  }

  const menu = el(
    "details.menu",
    el("summary", name(me.name)),
    el("div.popover", duty, soundTest(), languagePicker(openFrame), button("logout", t("login.logout"), () => (forgetDraft(), quit()))),
  );
  document.body.replaceChildren(
    el("header", el("h1.brand", el("img", { src: "/icon.svg", alt: "" }), t("title")), nav, status, menu),
    troubles,
    calls.node,
    el("div.columns", el("nav.missions", { ariaLabel: t("people.missions") }, missionSearch, missionList), main, writing.node),
  );
  closeFrame = () => (isOpen = false);
  drawMissions();
  desk.show("history");
  follow();
}

logins.addEventListener("ended", () => leave(true));
leave(false);
