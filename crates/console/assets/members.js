// Putting devices into missions, taking them out, choosing leads, and marking servers.

import { openDialog, ROWS_SHOWN } from "./dialog.js";
import { choice, count, el, number, route, table, words } from "./dom.js";

const PARTS = { "": "Members, and leads stay leads", true: "Leads", false: "Members, and leads stop leading" };

const mail = (bundles, files) => count(bundles ?? 0, "bundle") + (files ? ` and ${count(files, "file")}` : "");

/** What a change to missions does to edges. */
export function edgeEffects({ ended, waiting, waiting_files, waiting_on_open, waiting_files_on_open, untagged, ending_later, reopened, kept }) {
  const held = waiting === null ? "What waits there" : `What waits there (${mail(waiting, waiting_files)})`;
  return [
    ended > 0 ? el("p.error", `This ends ${count(ended, "edge")}. ${held} is held until it expires.`) : el("p", "This ends no edge."),
    waiting_on_open + waiting_files_on_open > 0 &&
      el("p.error", `Of what waits on edges that stay open (${mail(waiting_on_open, waiting_files_on_open)}), orders for a mission that is left are dropped.`),
    untagged > 0 && el("p.error", `Held too, since their senders' release names no mission: ${count(untagged, "bundle")}.`),
    ending_later > 0 && el("p", `Later, when what permits them runs out, it ends ${count(ending_later, "edge")}.`),
    reopened > 0 && el("p", `This reopens ${count(reopened, "edge")}, with what was held there.`),
    kept > 0 && el("p.error", `Still open by explicit grants: ${count(kept, "edge")}.`),
  ];
}

function explain(hit) {
  const { joined, left, recast, kept_out, changes, new_missions } = hit;
  const rows = changes.slice(0, ROWS_SHOWN).map(({ device, change, mission }) => [device, words(change), mission]);
  return [
    el("strong", `Joining: ${number(joined)}. Leaving: ${number(left)}. Starting or ceasing to lead: ${number(recast)}.`),
    new_missions.map((name) => el("p.error", "There is no mission ", el("bdi", name), " yet. This makes it, with no rule.")),
    kept_out > 0 && el("p", `Not in the mission, and kept from its orders until they join: ${count(kept_out, "device")}.`),
    edgeEffects(hit),
    table(["Device", "Change", "Mission"], rows, "Nobody's missions change."),
  ];
}

/** It does not ask for a mission to `join` or to `leave` that is given. With a `device`, the dialog is about that alone. */
function changeMembers(title, { device, join, leave, leads = "", suggested = {} }) {
  const names = el("textarea", { name: "names", rows: 3, spellcheck: false, required: true });
  const input = (name) => el("input", { name, value: suggested[name] ?? "", autocomplete: "off", spellcheck: false });
  const [from, to, part] = [input("leave"), input("join"), choice("leads", PARTS, leads)];
  const request = () => {
    const joined = join ?? (to.value.trim() || null);
    return {
      devices: device ? [device.id] : names.value.split("\n").map((name) => name.trim()).filter(Boolean),
      join: joined,
      leave: join ? null : (leave ?? (from.value.trim() || null)),
      leads: joined && part.value ? part.value === "true" : null,
    };
  };
  openDialog({
    action: "change",
    title,
    consequence: "Each mission's rule then decides whom they can reach. Mail on an edge that ends is held, and not destroyed.",
    fields: [
      !device && el("label", "Devices, one a line", names),
      !join && !leave && el("label", "The mission to leave, if any", from),
      !join && el("label", "The mission to join, if any", to),
      el("label", "Their part in the mission that they join", part),
    ],
    read: () => ["memberships", request()],
    explain,
    cutsOff: () => request().leave !== null || request().leads === false,
    destination: () => location.hash,
  });
}

const button = (style, label, onclick) => el(`button.${style}`, { onclick }, label);

export const memberButtons = (mission) => [
  button("join.for-issuers", "Add members…", () => changeMembers(["Add members to ", el("bdi", mission)], { join: mission })),
  button("lead.for-issuers", "Leads…", () => changeMembers(["Choose leads of ", el("bdi", mission)], { join: mission, leads: "true" })),
  button("move.for-revokers", "Move or take out…", () => changeMembers(["Move devices out of ", el("bdi", mission)], { leave: mission })),
];

function markServer({ id, name, is_server }) {
  openDialog({
    action: is_server ? "unmark" : "mark",
    title: [el("bdi", name), is_server ? " is no server" : " is a server"],
    consequence: is_server
      ? "The next sync cuts it off, unless the roster lists it."
      : "Rosters need not list it. Never mark a person's phone, or she keeps her mail after she has left.",
    read: () => ["servers", { devices: [id], server: !is_server }],
    explain: (hit) => (hit.joined > 0 ? explain(hit) : el("strong", "Its missions stay as they are.")),
    bind: () => ({}),
    destination: () => route("devices", name),
  });
}

export const placeButtons = (device) => [
  button("move.for-changers", "Missions…", () =>
    changeMembers(["Change the missions of ", el("bdi", device.name)], { device, suggested: { leave: device.mission } }),
  ),
  button("server.for-admins", device.is_server ? "Unmark as a server…" : "Mark as a server…", () => markServer(device)),
];
