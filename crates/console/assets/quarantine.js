// What revoked devices had sent, and releasing or discarding it.

import { ask } from "./api.js";
import { openDialog } from "./dialog.js";
import { el, link, number, time } from "./dom.js";
import { pagedList } from "./list.js";
import { roleNote } from "./restrict.js";

export function quarantinePage(page, device = null) {
  const list = quarantineList(page, { device });
  const title = el("h1", "Quarantine", device && [" of ", el("bdi", device)]);
  page.root.append(el("div.bar", title, roleNote()), list.results, list.pager);
}

/** `of` may name a `device` or a `revocation`. */
export function quarantineList(page, of, after) {
  return pagedList(page, {
    after,
    pause: 5000,
    load: (_, paging) => ask({ list_quarantine: { ...of, paging } }),
    headings: ["From", "To", "Bundles", "Revocation", "Released before", ""],
    cells: (edge) => [
      link("quarantine", edge.from),
      link("devices", edge.to),
      edge.bundles === null ? "?" : number(edge.bundles),
      link("revocations", edge.revocation),
      time(edge.released_before),
      [
        el("button.release.for-revokers", { onclick: () => release(edge.from) }, "Release…"),
        el("button.for-revokers", { name: "discard", onclick: () => discard(edge.from) }, "Discard…"),
      ],
    ],
    empty: "Nothing that a revoked device sent is waiting.",
  });
}

function release(name) {
  const before = el("input", { name: "before", type: "datetime-local", step: 1, required: true });
  openDialog({
    action: "release",
    title: ["Release what ", el("bdi", name), " sent"],
    consequence: "Its recipients get all that reached a relay before this time. That cannot be taken back.",
    fields: [el("label", "When it was last surely in its owner's hands, in UTC", before)],
    read: () => ["release_quarantine", { devices: [name], before: before.valueAsNumber }],
  });
}

function discard(name) {
  const released = el("input", { name: "released", type: "checkbox" });
  openDialog({
    action: "discard",
    title: ["Discard what ", el("bdi", name), " sent"],
    consequence: "All that waits on these edges is deleted, and can never be released.",
    fields: [el("label.check", released, "Also what is released and not yet collected")],
    read: () => ["discard_quarantine", { devices: [name], released_too: released.checked }],
  });
}
