// What the revoked devices got: by device, and bundle by bundle.

import { get, getFile } from "./api.js";
import { count, el, fill, link, number, sentence, tile, time } from "./dom.js";
import { pagedList } from "./list.js";
import { quarantineList } from "./quarantine.js";

const FATES = {
  acknowledged: "Collected",
  maybe_handed: "Maybe collected",
  unknown: "Unknown",
  never_handed: "Never handed over",
  expired: "Expired unread",
};
// The authority works the whole report out for each page.
const PAUSE_MS = 5000;
const COUNTED = "They are in the counts above, and the signed report says who sent them.";

const READ = ["acknowledged", "maybe_handed", "unknown"];

function figure(tally, fate, atLeast, atMost) {
  const value = tally[fate] ?? 0;
  const [mayBeMore, mayBeFewer] = [atLeast && READ.includes(fate), atMost && value > 0];
  const bound = mayBeMore ? (mayBeFewer ? "about " : "at least ") : mayBeFewer ? "at most " : "";
  return `${bound}${number(value)}`;
}

const FILE_FATES = [...READ, "never_handed"];
const hasFiles = (files) => FILE_FATES.some((fate) => files?.total[fate] > 0);

function describeFiles(files) {
  if (!files) return "Not counted";
  const counts = FILE_FATES.filter((fate) => files.total[fate] > 0);
  return counts.map((fate) => `${figure(files.total, fate, files.at_least)} ${FATES[fate].toLowerCase()}`).join(", ") || "–";
}

const doubts = ({ at_least, at_most, unvouched, doubted, doubt_until, kept }) => [
  kept > 0 &&
    el(
      "p",
      `These counts are as of the commit. ${count(kept, "bundle")} not handed over by then stayed on the relays, `,
      "and may have been delivered since or be delivered later, on an edge that is open. Only revoking destroys mail.",
    ),
  at_least > 0 && el("p", `For ${count(at_least, "device")} evidence may be gone, so more may have been read than is counted.`),
  at_most > 0 && el("p", `For ${count(at_most, "device")} a bundle that a standby or a restored sender has sent again may count twice.`),
  unvouched > 0 && el("p", `For ${count(unvouched, "device")} too few relays have vouched, so there may be more.`),
  doubted > 0 &&
    el(
      "p",
      `For ${count(doubted, "device")} a relay that served it has restarted or moved. `,
      ["A bundle that was queued before ", time(doubt_until), " and never accepted may be missing here."],
    ),
];

export function showReport(page, section, revocation) {
  const [totals, caveats, unnamed, failure] = [el("section.tiles"), el("div.error"), el("p.error"), el("p.error")];
  const devices = pagedList(page, {
    pause: PAUSE_MS,
    async load(_, paging) {
      const { total, files, gaps, devices } = await get(`revocations/${revocation}/devices`, paging);
      const note = gaps.unvouched ? "bundles so far" : "bundles";
      const ofBundles = (fate) => tile(FATES[fate], figure(total, fate, gaps.at_least > 0, gaps.at_most > 0), note);
      const ofFiles = (fate) => tile(FATES[fate], figure(files.total, fate, files.at_least), "files, whole or in part");
      fill(totals, Object.keys(FATES).map(ofBundles), hasFiles(files) && FILE_FATES.map(ofFiles));
      fill(caveats, doubts(gaps));
      fill(unnamed, gaps.unnamed > 0 && `Relays could not name ${number(gaps.unnamed)} more. ${COUNTED}`);
      return devices;
    },
    headings: ["Device", ...Object.values(FATES), "No word from", "Files"],
    cells: (device) => [
      device.replaced ? `${device.name} (since replaced)` : link("devices", device.name),
      ...Object.keys(FATES).map((fate) => figure(device.total, fate, device.at_least, device.at_most)),
      device.silent_custodians.join(", ") || "–",
      describeFiles(device.files),
    ],
  });
  // The authority answers one at a time, so what is at the top is asked for first.
  const bundles = pagedList(page, {
    after: devices.drawn,
    pause: PAUSE_MS,
    load: (_, paging) => get(`revocations/${revocation}/bundles`, paging),
    headings: ["To", "From", "Fate", "Sent before", "Handed over before", "Bundle"],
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
    const href = URL.createObjectURL(await getFile(`revocations/${revocation}/${part === "signed" ? "report" : `${part}.csv`}`));
    el("a", { href, download }).click();
    URL.revokeObjectURL(href);
  };
  const button = (part, label, type) => {
    const onclick = () =>
      save(part, `revocation-${revocation}-${part}.${type}`).then(
        () => fill(failure),
        (error) => fill(failure, "The last export was not saved. ", sentence(error.message)),
      );
    return el("button", { name: part, onclick }, label);
  };
  const part = (name, title, list, ...buttons) =>
    el(`div.page.${name}`, el("div.bar", el("h2", title), buttons), list.note, list.results, list.pager);
  section.append(
    totals,
    caveats,
    failure,
    part("report", "What they got", devices, button("devices", "Export CSV", "csv"), button("signed", "Signed report", "json")),
    part("exposed", "Orders that were exposed", { ...bundles, note: unnamed }, button("bundles", "Export CSV", "csv")),
    part("held", "What they sent, in quarantine", quarantineList(page, { revocation }, bundles.drawn)),
  );
}
