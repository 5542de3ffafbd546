// The network at a glance: the authority's diagnosis, figures, plots, and the nodes by zone.

import { byZone, bytes, card, compact, count, el, fill, link, number } from "./dom.js";
import { sentence, span, table, tile, words } from "./dom.js";
import { plot } from "./plot.js";
import { pulse } from "./pulse.js";

// Relays report about as often as we sample, so single samples would beat against their reports.
const SMOOTHING = 5;

export const HEALTH = {
  well: ["good", "all is well"],
  degraded: ["warn", "needs attention"],
  outage: ["bad", "held up"],
  unknown: ["", "not known"],
};
// Any other condition is bad.
const TONES = { well: "good", catching_up: "warn", disk_crowded: "warn", unheard: "", out_of_service: "" };
const NODE_TONES = { leading: "good", following: "good", behind: "warn", silent: "bad", unknown: "" };

export const inService = (relay) => ["active", "maintenance", "draining"].includes(relay.state);
const sum = (things, field) => things.reduce((total, thing) => total + thing[field], 0);

export function overviewPage(page) {
  page.showsProblems = true;
  page.onPulse = () => {
    const { status, samples, now, doubt } = pulse();
    if (!status) return fill(page.root, doubt && verdict());
    const isLive = !doubt && status.copies.known && status.relays.some((relay) => relay.reporting);
    fill(
      page.root,
      verdict(!doubt && status),
      el("section.tiles", summary(status)),
      el("section.tiles", history(samples, { now, isLive })),
      el("section.zones", zones(status)),
      el("section.zones", largest(status)),
    );
  };
  page.onPulse();
}

export const problemText = ({ message, mend }) => [sentence(message), mend && [". Next step: ", el("code", mend)]];

function verdict(status) {
  if (!status) return el("section.card.verdict", el("h1", "The state of the network is not known."));
  const { health, headline, summary } = status.diagnosis;
  const item = (spec) => (problem) => el(spec, problemText(problem));
  return el(
    `section.card.verdict.${HEALTH[health][0]}`,
    el("h1", headline),
    el("p", summary.join(" ")),
    el("ul", status.problems.map(item("li")), status.notes.map(item("li.note"))),
  );
}

function summary({ authority, copies, revocation, ...status }) {
  const relays = status.relays.filter(inService);
  const reporting = relays.filter((relay) => relay.reporting);
  const voting = authority.filter((node) => NODE_TONES[node.state] === "good");
  const share = (label, part, all, note, isKnown, tone = part < all ? "warn" : "good") =>
    isKnown
      ? tile(label, `${number(part)} of ${number(all)}`, note, tone)
      : tile(label, "?", "not known yet");
  const repair = [
    copies.moving > 0 && `, ${number(copies.moving)} moving`,
    copies.repair_bundles_done > 0 &&
      `, repair at ${Math.floor((100 * copies.repair_bundles_done) / copies.repair_bundles_total)}%`,
  ];
  const pending = revocation - status.revocation_committed;
  const connected = number(sum(reporting, "devices_connected"));
  return [
    share(
      "Authority nodes",
      voting.length,
      authority.length,
      `checkpoint ${status.checkpoint}`,
      authority.every((node) => node.state !== "unknown"),
    ),
    share(
      "Relays reporting",
      reporting.length,
      relays.length,
      reporting.length < relays.length ? "the plots count only these" : "every second",
      copies.known,
    ),
    share(
      "Partitions in service",
      copies.partitions - copies.delayed,
      copies.partitions,
      [copies.short_of_copies ? `${number(copies.short_of_copies)} short of copies` : "three copies each", repair],
      copies.known,
      copies.delayed ? "bad" : copies.short_of_copies ? "warn" : "good",
    ),
    tile(
      "Latest revocation",
      revocation ? el("a", { href: `#revocations/${revocation}` }, `Number ${revocation}`) : "None",
      pending ? `${pending} pending` : "nothing pending",
      pending ? "warn" : "",
    ),
    tile("Devices", number(status.devices), [
      `${count(status.grants, "grant")} made so far`,
      copies.known && reporting.length > 0 && `, ${reporting.length < relays.length ? "at least " : ""}${connected} connected`,
    ]),
  ];
}

function history(samples, present) {
  const level = (field) => samples.map((sample) => [sample.at, sample[field]]);
  const rate = (field) =>
    samples.slice(1).map((sample, before) => {
      const first = Math.max(0, before + 1 - SMOOTHING);
      const events = sum(samples.slice(first + 1, before + 2), field);
      return [sample.at, (1000 * events) / Math.max(1, sample.at - samples[first].at)];
    });
  return [
    plot("Accepted a second", rate("stored"), present, compact),
    plot("Handed over a second", rate("handed"), present, compact),
    plot("Copies queued", level("queued"), present, compact),
    plot("Oldest checkpoint", level("checkpoint_age_ms"), present, span, 1000),
  ];
}

function zones({ relays, authority }) {
  const listed = relays.filter((relay) => relay.state !== "removed");
  const versions = new Set([...listed, ...authority].map((node) => node.version).filter(Boolean));
  // While all have the same version, the zone's heading says it.
  const columns = ["Relay", "Checkpoint", "Whole", "Queued", "Disk", "Version"].slice(0, versions.size > 1 ? 6 : 5);
  return byZone([...listed, ...authority.map((node) => ({ ...node, name: "" }))]).map(([name, nodes]) => {
    const node = authority.find((node) => node.zone === name);
    const rows = nodes.filter((relay) => relay.name).map((relay) => relayRow(relay, columns.length));
    return el(
      "div.card.flush.zone",
      el(
        "h2",
        el("bdi", name),
        node && el(`span.badge.${NODE_TONES[node.state]}`, { title: node.address }, `authority ${node.state}`),
        el("small", node?.version),
      ),
      table(columns, rows, "No relay."),
    );
  });
}

function relayRow(relay, columns) {
  const known = (figure) => (relay.reporting ? figure : "?");
  const cells = [
    el("span", { title: relay.address }, el("i.dot"), el("bdi", relay.name)),
    condition(relay),
    `${known(relay.partitions_whole)}/${relay.partitions}`,
    known(compact(relay.bundles)),
    known(bytes(relay.disk_bytes)),
    relay.version ?? "?",
  ];
  return Object.assign(cells.slice(0, columns), { tone: TONES[relay.condition] ?? "bad" });
}

function condition({ state, condition, silent_ms, checkpoint_age_ms }) {
  if (condition === "silent" && silent_ms !== null) return `silent ${span(silent_ms)}`;
  if (condition === "unheard") return "not heard yet";
  if (!["well", "out_of_service"].includes(condition)) return words(condition);
  return state === "active" ? span(checkpoint_age_ms) : words(state);
}

function largest({ largest_queues: queues, largest_senders: senders }) {
  const queue = ({ from, to, quarantined, bundles, files, bytes: size }) => [
    [link(quarantined ? "quarantine" : "devices", from), quarantined && " (quarantined)"],
    link("devices", to),
    number(bundles),
    number(files),
    bytes(size),
  ];
  const sender = ({ name, revoked, relay, bytes: size }) => [
    [link("devices", name), revoked && " (revoked)"],
    relay,
    bytes(size),
  ];
  return [
    queues.length > 0 && card("Largest queues", table(["From", "To", "Bundles", "Files", "Size"], queues.map(queue))),
    senders.length > 0 && card("Largest senders", table(["Device", "Most at", "Size"], senders.map(sender))),
  ];
}
