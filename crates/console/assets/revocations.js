// The list of revocations, and one on its way from pending to committed.

import { ask, overview } from "./api.js";
import { badge, byZone, count, el, fill, link, number, pagedList, span, table, tile, time } from "./dom.js";
import { inService } from "./overview.js";
import { restrictButton } from "./restrict.js";

const REPORT_ROWS = 100;

export function revocationsPage(page) {
  const list = pagedList(page, {
    load: (_, paging) => ask({ list_revocations: paging }),
    headings: ["Number", "State", "What", "By", "Issued", "Reason"],
    cells: (entry) => [
      link("revocations", entry.number),
      badge(entry.state),
      entry.summary,
      entry.issued_by,
      time(entry.issued_at),
      entry.reason,
    ],
  });
  const buttons = ["resume", "suspend", "revoke"].map((action) => restrictButton(action));
  page.root.append(el("div.bar", el("h1", "Revocations"), buttons), list.results, list.pager);
}

export function revocationPage(page, argument) {
  const [progress, report] = [el("div.page"), el("div.page")];
  page.root.append(progress, report);
  let reporting = false;
  page.every(250, async () => {
    const [entry, { status }] = await Promise.all([
      ask({ revocation_status: { number: Number(argument), wait_ms: 0 } }),
      overview(),
    ]);
    const relays = (status?.relays ?? []).filter(inService).map((relay) => standing(relay, entry));
    fill(progress, heading(entry, relays), el("section.zones", byZone(relays).map(zone)));
    if (entry.state === "committed" && !reporting) {
      reporting = true;
      if (entry.summary.startsWith("revoke")) page.every(2000, () => showReport(report, entry.number));
    }
    if (
      reporting &&
      status?.revocation_committed >= entry.number &&
      relays.every((relay) => relay.tone === "good")
    )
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
  ].filter(Boolean);
  const confirmed = relays.filter((relay) => relay.tone === "good").length;
  return [
    el("div.bar", el("h1", `Number ${entry.number}: `, el("bdi", entry.summary), badge(entry.state))),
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
            "a silent relay is waited out",
            "warn",
          ),
      tile(
        "Confirmed by",
        `${confirmed} of ${count(relays.length, "relay")}`,
        el("progress", { max: relays.length || 1, value: confirmed }),
      ),
      tile("Issued", time(entry.issued_at), ["by ", el("bdi", entry.issued_by)]),
      tile("Reason", el("bdi", entry.reason || "None given")),
    ),
  ];
}

const zone = ([name, relays]) =>
  el(
    "div.card.flush",
    el("h2", el("bdi", name)),
    el(
      "ul.relays",
      relays.map(({ name, tone, word }) => el(`li.${tone}`, el("bdi", name), el("small", word))),
    ),
  );

async function showReport(section, revocation) {
  const { total, awaited, devices } = await ask({ exposure: { number: revocation, paging: { limit: REPORT_ROWS } } });
  if (!devices.total) return "done";
  const parts = {
    acknowledged: "Collected",
    maybe_handed: "Maybe collected",
    unknown: "Unknown",
    never_handed: "Never handed over",
  };
  const rows = devices.items.map((device) => [
    device.replaced ? `${device.name} (since replaced)` : link("devices", device.name),
    ...Object.keys(parts).map((part) => number(device.total[part])),
    device.silent_custodians.join(", ") || "–",
  ]);
  const extent = `${devices.total > REPORT_ROWS ? `the ${REPORT_ROWS} most exposed of ` : ""}${count(devices.total, "device")}`;
  fill(
    section,
    el(
      "section.tiles",
      Object.entries(parts).map(([part, label]) => tile(label, number(total[part]), "bundles")),
    ),
    el(
      "div.card.flush.report",
      el("h2", "What they got", el("small", extent)),
      table(["Device", ...Object.values(parts), "No word from"], rows),
    ),
  );
  if (!awaited) return "done";
}
