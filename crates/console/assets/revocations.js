// The list of revocations, and one on its way from pending to committed.

import { get, unlessPending } from "./api.js";
import { badge, byZone, card, count, el, fill, link, number, span, tile, time } from "./dom.js";
import { pagedList } from "./list.js";
import { inService } from "./overview.js";
import { pulse } from "./pulse.js";
import { showReport } from "./report.js";
import { restrictButtons } from "./restrict.js";

export function revocationsPage(page) {
  const list = pagedList(page, {
    placeholder: "Search names, missions and reasons",
    load: (search, paging) => get("revocations", { search, ...paging }),
    headings: ["Number", "State", "What", "Who", "By", "Issued", "Reason"],
    cells: (entry) => [
      link("revocations", entry.number),
      badge(entry.state),
      entry.summary,
      names(entry.names),
      entry.issued_by,
      time(entry.issued_at),
      entry.reason || "–",
    ],
  });
  const buttons = restrictButtons(["resume", "suspend", "revoke"]);
  page.root.append(el("div.bar", el("h1", "Revocations"), list.search, buttons), list.results, list.pager);
}

const listed = (items) => items.map((item, index) => [index > 0 && ", ", item]);

const names = ({ first, count: all, missions, more_missions }) => [
  listed(first.map((name) => el("bdi", name))),
  all > first.length && ` and ${number(all - first.length)} more`,
  missions.length > 0 && el("small", " in ", listed(missions.map((mission) => link("missions", mission))), more_missions && ", …"),
];

export function revocationPage(page, argument) {
  if (!/^\d{1,15}$/.test(argument)) throw new Error(`there is no revocation ${argument}`);
  const [progress, report, zones] = [el("div.page"), el("div.page"), el("section.zones")];
  page.root.append(progress, report, zones);
  let entry;
  page.onPulse = () => {
    if (!entry) return;
    // A status from before the commit would count too few.
    const { status } = pulse();
    const isCurrent = status && (entry.state !== "committed" || status.revocation_committed >= entry.number);
    const relays = (isCurrent ? status.relays : []).filter(inService).map((relay) => standing(relay, entry));
    fill(progress, heading(entry, relays));
    fill(zones, byZone(relays).map(zone));
  };
  page.every(250, async () => {
    entry = await get(`revocations/${argument}`).catch(unlessPending);
    page.onPulse();
    if (entry.state !== "committed") return;
    if (entry.has_report) showReport(page, report, entry.number);
    return "done";
  });
}

function standing({ name, zone, revocation }, entry) {
  const awaited = entry.waiting_for.find((awaited) => awaited.relay === name);
  if (awaited) return { name, zone, tone: "warn", word: `waiting, ${span(awaited.remaining_ms)} left` };
  if (entry.confirmed.includes(name) || revocation >= entry.number)
    return { name, zone, tone: "good", word: "confirmed" };
  return {
    name,
    zone,
    tone: "",
    word: entry.state === "committed" ? "holds no older lease" : "not heard from",
  };
}

function heading(entry, relays) {
  const committed = entry.state === "committed";
  const waits = [
    entry.waiting_for.length && count(entry.waiting_for.length, "relay"),
    entry.takeover_wait_ms && `an earlier leader's leases (${span(entry.takeover_wait_ms)})`,
    entry.witnesses_missing && `${entry.witnesses_missing} more to save it`,
    entry.awaits_restore && "the restored authority to open",
    entry.awaits_repeat && "deliveries to open",
  ].filter(Boolean);
  const confirmed = relays.filter((relay) => relay.tone === "good").length;
  return [
    el("div.bar", el("h1", `Number ${entry.number}: `, el("bdi", entry.summary), badge(entry.state))),
    entry.names.count > 0 && el("p.names", names(entry.names)),
    el(
      "section.tiles.plain",
      committed
        ? tile(
            "Committed",
            time(entry.committed_at),
            `after ${span(entry.committed_at - entry.issued_at)}`,
            "good",
          )
        : tile(
            "Waits for",
            waits.join(", ") || "the next checkpoint",
            entry.witnesses_missing ? "most relays must save it, so start the silent ones" : "a silent relay is waited out",
            "warn",
          ),
      tile(
        "Confirmed by",
        relays.length ? `${confirmed} of ${count(relays.length, "relay")}` : "?",
        el("progress", { max: relays.length || 1, value: confirmed }),
      ),
      tile("Issued", time(entry.issued_at), ["by ", el("bdi", entry.issued_by)]),
      tile("Reason", el("bdi", entry.reason || "None given")),
    ),
  ];
}

const zone = ([name, relays]) =>
  card(
    el("bdi", name),
    el(
      "ul.relays",
      relays.map(({ name, tone, word }) => el(`li.${tone}`, el("bdi", name), el("small", word))),
    ),
  );
