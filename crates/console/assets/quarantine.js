// What revoked devices had sent, and releasing or discarding it.

import { get } from "./api.js";
import { findDevice } from "./devices.js";
import { capital, openDialog } from "./dialog.js";
import { badge, el, link, number, time } from "./dom.js";
import { pagedList } from "./list.js";
import { roleNote } from "./restrict.js";

export function quarantinePage(page, name = null) {
  page.every(2000, async () => {
    const { device, asked = null } = name ? await findDevice(name) : {};
    const list = quarantineList(page, { device: asked });
    const title = el("h1", "Quarantine", device && [" of ", el("bdi", device.name)]);
    const whole = el("span.bar", device && buttons({ from: device.name, asked }, " all"));
    page.root.append(el("div.bar", title, whole, roleNote()), list.results, list.pager);
    return "done";
  });
}

/** `of` may name a `device` or a `revocation`. */
export function quarantineList(page, of, after) {
  return pagedList(page, {
    after,
    pause: 5000,
    load: (_, paging) => get("quarantine", { ...of, ...paging }),
    headings: ["From", "To", "Bundles", "Files", "Revocation", "Released before", ""],
    cells: (edge) => [
      [link("quarantine", edge.from), edge.has_left && !edge.is_pending && " (has left)"],
      link("devices", edge.to),
      edge.bundles === null ? "unknown: too few relays answer" : number(edge.bundles),
      edge.files === null ? "unknown" : number(edge.files),
      [link("revocations", edge.revocation), edge.is_pending && [" ", badge("pending")]],
      time(edge.released_before),
      edge.bundles !== null && buttons(edge),
    ],
    empty: "Nothing is waiting.",
  });
}

/** With a `grant` they act on that one edge, and otherwise on the name. */
const buttons = (edge, extent = "") =>
  Object.entries(edge.has_left ? { release } : { release, discard }).map(([action, open]) =>
    el(
      `button.for-revokers.${action}${edge.grant ? "" : "-all"}`,
      { name: edge.grant ? action : "", value: `${action} ${edge.grant}`, onclick: () => open(edge) },
      `${capital(action)}${extent}…`,
    ),
  );

const what = ({ from, to, revocation }) => [
  " what ",
  el("bdi", from),
  " sent",
  to && [" to ", el("bdi", to), el("small", ` (revocation ${revocation})`)],
];

function release(edge) {
  const before = el("input", { name: "before", type: "datetime-local", step: 1, required: true });
  const vouched = el("input", { name: "vouched", type: "checkbox" });
  const whose = edge.grant ? "" : ", from the phone that had this name then";
  openDialog({
    action: "release",
    title: ["Release", what(edge)],
    consequence: `All that reached a relay before this time is freed${whose}, and is delivered unless the preview says what else holds it. That cannot be taken back.`,
    fate: (bundles) => `Waiting in all: ${bundles}. Those from after that time stay in quarantine.`,
    fields: [el("label", "When it was last surely in its owner's hands, in UTC", before), el("label.check", vouched, "The network's clocks were right before every outage since")],
    read: () => ["quarantine/release", { devices: [edge.asked ?? edge.from], grant: edge.grant, before: before.valueAsNumber, clocks_were_right: vouched.checked }],
  });
}

function discard(edge) {
  const released = el("input", { name: "released", type: "checkbox" });
  const where = edge.grant ? "on this edge" : "from every revoked phone of this name";
  openDialog({
    action: "discard",
    title: ["Discard", what(edge)],
    consequence: `All that waits ${where} is deleted, and can never be released.`,
    fate: (bundles) => `To be deleted: ${bundles}.`,
    fields: [el("label.check", released, "Also what is released and not yet collected")],
    read: () => ["quarantine/discard", { devices: [edge.asked ?? edge.from], grant: edge.grant, released_too: released.checked }],
  });
}
