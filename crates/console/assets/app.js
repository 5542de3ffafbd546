// Logging in, and choosing the page from the address's fragment.

import { get, logIn, logOut } from "./api.js";
import { auditPage } from "./audit.js";
import { devicePage, devicesPage } from "./devices.js";
import { closeDialogs } from "./dialog.js";
import { el, fill, sentence } from "./dom.js";
import { sheetPage } from "./invites.js";
import { missionPage, missionsPage } from "./missions.js";
import { HEALTH, overviewPage, problemText } from "./overview.js";
import { Page } from "./page.js";
import { pulse, takePulse } from "./pulse.js";
import { quarantinePage } from "./quarantine.js";
import { revocationPage, revocationsPage } from "./revocations.js";

// Each has a list, and some a page for one item.
const PAGES = new Map([
  ["overview", [overviewPage]],
  ["devices", [devicesPage, devicePage]],
  ["missions", [missionsPage, missionPage]],
  ["invites", [missionsPage, sheetPage]],
  ["revocations", [revocationsPage, revocationPage]],
  ["quarantine", [quarantinePage, quarantinePage]],
  ["audit", [auditPage]],
]);

const LOGGED_OUT_UNHEARD = "this browser has forgotten your login, but the console could not be told to end it";

const [main, closure, doubts, health, operator] = ["main", "#closure", "#doubt", "#health", "#operator"].map(
  (part) => document.querySelector(part),
);
let current;

function showLoggedOut(why) {
  if (current) current.isOpen = false;
  current = undefined;
  closeDialogs();
  fill(operator);
  showPulse();
  const advice = ["Press Enter where ", el("code", "postern console"), " runs, and open the new link."];
  main.replaceChildren(el("div.card.login", el("h1", "Not logged in"), el("p.why", sentence(why)), el("p", advice)));
}

async function showOperator() {
  const { name, role } = await get("me");
  if (!current) return;
  const onclick = () => {
    logOut().catch(() => current || showLoggedOut(LOGGED_OUT_UNHEARD));
    showLoggedOut("you have logged out");
  };
  fill(operator, el("bdi", name), el("span.badge", role), el("button", { onclick }, "Log out"));
  document.body.dataset.role = role;
  document.body.dataset.revokes = ["revoker", "admin"].includes(role);
}

// On a timer of its own, since a hung console answers nothing at all.
function showPulse() {
  const { status, doubt } = current ? pulse() : {};
  const [tone, word] = HEALTH[(!doubt && status?.diagnosis.health) || "unknown"];
  fill(health, current && el(`span.badge.${tone}`, word));
  fill(doubts, doubt && sentence(doubt));
  // While the authority is closed most requests are refused or stay pending, so every page says why.
  const closes = ({ code }) => ["restoring", "restored", "blackout", "restriction_held_up"].includes(code);
  const closed = !doubt && status?.problems.find(closes);
  fill(closure, closed && !current.showsProblems && problemText(closed));
  main.classList.toggle("doubted", Boolean(doubt));
  current?.onPulse?.();
}

function decoded(argument) {
  try {
    return decodeURIComponent(argument);
  } catch {
    return argument;
  }
}

async function navigate() {
  const token = location.hash.match(/^#login=(\w+)$/)?.[1];
  let refusal;
  if (token) {
    history.replaceState(null, "", "#overview");
    // A used link does not matter to someone who is logged in.
    await logIn(token).catch((error) => (refusal = error.message));
  }
  const [, wanted, argument] = location.hash.match(/^#?([^/]*)\/?(.*)$/);
  const name = PAGES.has(wanted) ? wanted : "overview";
  for (const tab of document.querySelectorAll("nav a"))
    tab.ariaCurrent = tab.hash === `#${name}` ? "page" : null;

  if (current) current.isOpen = false;
  closeDialogs();
  const page = (current = new Page(main, (why) => showLoggedOut(refusal ?? why)));
  const [list, item] = PAGES.get(name);
  // The link that had the focus is gone. The next Tab should not start from the top.
  if (document.activeElement === document.body) main.focus({ preventScroll: true });
  page.attempt(() => (argument && item ? item(page, decoded(argument)) : list(page)));
  page.every(5000, showOperator);
  page.every(1000, async () => {
    await takePulse();
    showPulse();
  });
}

addEventListener("hashchange", navigate);
// Another tab has logged in.
addEventListener("storage", () => current || navigate());
setInterval(showPulse, 500);
navigate();
