// Searching for missions, and the page of each.

import { get, part } from "./api.js";
import { deviceList } from "./devices.js";
import { badge, count, el, fill, link, number, pendingNote, route, span, tile, time } from "./dom.js";
import { addButton } from "./invites.js";
import { pagedList } from "./list.js";
import { memberButtons } from "./members.js";
import { restrictButtons } from "./restrict.js";
import { ruleButton, TALK } from "./rules.js";

const ENDED = "by grants only, since it has ended";
const RULE_SUSPENDED = "with the key that set it, so mail waits until `postern resume --issued-by KEY`";

const isPast = (until) => until && until <= Date.now();
const who = (talk, isSuspended) => (isSuspended ? `${TALK[talk]} (rule suspended)` : TALK[talk]);

export function missionsPage(page) {
  const list = pagedList(page, {
    placeholder: "Search missions",
    load: (search, paging) => get("missions", { search, ...paging }),
    headings: ["Mission", "Who may talk", "Ends", "Devices", "Leads", "Active", "Not joined", "Suspended", "Revoked"],
    cells: ({ name, talk, rule_suspended, until, devices, leads, active, unjoined, suspended, revoked, pending }) => [
      [link("missions", name), pending && [" ", badge("pending")]],
      isPast(until) ? ENDED : who(talk, rule_suspended),
      time(until),
      ...[devices, leads, active, unjoined, suspended, revoked].map(number),
    ],
  });
  page.root.append(el("div.bar", el("h1", "Missions"), list.search, ruleButton()), list.results, list.pager);
  list.search.focus();
}

export function missionPage(page, wanted) {
  const heading = el("div.page");
  page.every(2000, async () => {
    fill(heading, describe(await get(`missions/${part(wanted)}`)));
    if (heading.isConnected) return;
    const list = deviceList(page, wanted);
    page.root.append(heading, el("div.bar", el("h2", "Members"), list.search, list.state), list.results, list.pager);
  });
}

function describe({ name, talk, members, rule_suspended, until, term_ms, devices, leads, unjoined, revoked, pending, pending_devices }) {
  const actions = members === "named" && devices > revoked ? ["resume", "suspend", "revoke"] : [];
  const buttons = [
    unjoined > 0 && el("a.for-issuers", { href: route("invites", name) }, "Sheet of invites"),
    members === "named" && addButton(name),
    memberButtons(name),
    ruleButton({ name, talk, members, until }),
    restrictButtons(actions, { missions: [name] }, `mission ${name}`),
  ];
  const hasEnded = isPast(until);
  const rule = rule_suspended
    ? [who(talk, true), RULE_SUSPENDED, "warn"]
    : [TALK[talk], talk !== "none" && `in grants of ${span(term_ms)}, renewed by the rule`];
  return [
    el("div.bar", el("h1", "Mission ", el("bdi", name)), buttons),
    pendingNote(pending),
    el(
      "section.tiles.plain",
      tile("Who may talk", ...(hasEnded ? [ENDED] : rule)),
      tile(hasEnded ? "Ended" : "Ends", until ? time(until) : "No end is set", "", hasEnded ? "warn" : ""),
      tile("Members", count(devices, "device"), [
        count(leads, "lead"),
        revoked > 0 && `, ${number(revoked)} revoked`,
        pending_devices > 0 && `, ${number(pending_devices)} not cut off yet`,
      ]),
    ),
  ];
}
