// What the revoked devices got: by device, and bundle by bundle.

import { ask, exported } from "./api.js";
import { count, el, fill, link, number, tile, time } from "./dom.js";
import { pagedList } from "./list.js";
import { quarantineList } from "./quarantine.js";

const FATES = {
  acknowledged: "Collected",
  maybe_handed: "Maybe collected",
  unknown: "Unknown",
  never_handed: "Never handed over",
};
// The authority works the whole report out for each page.
const PAUSE_MS = 5000;

export function showReport(page, section, revocation) {
  const [totals, caveat] = [el("section.tiles"), el("p.error")];
  const devices = pagedList(page, {
    pause: PAUSE_MS,
    async load(_, paging) {
      const { total, awaited, devices } = await ask({ exposure: { number: revocation, paging } });
      const least = awaited ? "bundles so far" : "bundles";
      fill(totals, Object.entries(FATES).map(([fate, label]) => tile(label, number(total[fate]), least)));
      fill(caveat, awaited > 0 && `For ${count(awaited, "device")} a relay has yet to testify, so there may be more.`);
      return devices;
    },
    headings: ["Device", ...Object.values(FATES), "No word from"],
    cells: (device) => [
      device.replaced ? `${device.name} (since replaced)` : link("devices", device.name),
      ...Object.keys(FATES).map((fate) => number(device.total[fate])),
      device.silent_custodians.join(", ") || "–",
    ],
  });
  // The authority answers one at a time, so what is at the top is asked for first.
  const bundles = pagedList(page, {
    after: devices.drawn,
    pause: PAUSE_MS,
    load: (_, paging) => ask({ reported_bundles: { number: revocation, paging } }),
    headings: ["To", "From", "Fate", "Sent", "Handed over", "Bundle"],
    cells: ({ to, from, fate, sent_at, handed_at, id }) => [
      to,
      from,
      FATES[fate],
      time(sent_at),
      time(handed_at),
      el("code", id),
    ],
    empty: "The relays name none.",
  });
  const save = async (part, download) => {
    const href = URL.createObjectURL(await exported(revocation, part));
    el("a", { href, download }).click();
    URL.revokeObjectURL(href);
  };
  const button = (part, label, type) => {
    const work = () => save(part, `revocation-${revocation}-${part}.${type}`);
    return el("button", { name: part, onclick: () => page.attempt(work) }, label);
  };
  const part = (name, title, list, ...buttons) =>
    el(`div.page.${name}`, el("div.bar", el("h2", title), buttons), list.results, list.pager);
  section.append(
    totals,
    caveat,
    part("report", "What they got", devices, button("devices", "Export CSV", "csv"), button("signed", "Signed report", "json")),
    part("exposed", "Orders that were exposed", bundles, button("bundles", "Export CSV", "csv")),
    part("held", "What they sent, in quarantine", quarantineList(page, { revocation }, bundles.drawn)),
  );
}
