// Adding, inviting and replacing devices, and a mission's sheet of invites.

import { get, isLoggedIn, overview, part, post } from "./api.js";
import { openDialog } from "./dialog.js";
import { count, el, fill, link, number, sentence, time } from "./dom.js";

const SHEET_INVITES = 300;
const NO_APP = "For links that open the web app, start the console with `postern console --app URL`.";
const NAME_TAKEN =
  " exists, and has not joined yet. Give another person another name. If it is the same person, go on to see that invite again.";

const form = async () => ({ app: (await overview()).app, qr: true });

const slip = ({ name, invite, link, qr_svg, expires_at }) =>
  el(
    "figure.invite",
    el("figcaption", el("strong", el("bdi", name)), el("small", "Works once, until ", time(expires_at))),
    qr_svg && el("img", { src: `data:image/svg+xml,${encodeURIComponent(qr_svg)}`, alt: `QR code for ${name}` }),
    // Not a link to click, which would enrol the operator's own browser.
    el("code", link ?? invite),
  );

const isUnknown = (mission) =>
  get(`missions/${part(mission)}`).then(
    () => false,
    (error) => error.kind === "not_found" || Promise.reject(error),
  );

function modal(...content) {
  const dialog = el("dialog", { onclose: () => dialog.remove() }, content);
  document.body.append(dialog);
  dialog.showModal();
  return dialog;
}

function showInvite(invite, note) {
  const copy = el("button", { type: "button", name: "copy" }, invite.link ? "Copy the link" : "Copy the invite");
  copy.onclick = () =>
    navigator.clipboard.writeText(invite.link ?? invite.invite).then(
      () => fill(copy, "Copied"),
      () => fill(copy, "Not copied"),
    );
  const close = el("button.cancel", { type: "button", onclick: () => dialog.close() }, "Close");
  const warning = el("p", "Whoever uses this first becomes the device, so hand it over safely.");
  const hint = !invite.link && el("p", el("small", sentence(NO_APP)));
  const dialog = modal(el("form", el("h1", "Invite"), note, warning, slip(invite), hint, el("div.pager", copy, close)));
}

/** For what needs no preview, since it takes nothing from a phone that has joined. */
function askForInvite(title, fields, path, read) {
  const outcome = el("div.outcome", { role: "status" });
  const proceed = el("button.proceed", "Make the invite");
  const isSent = () => proceed.ariaDisabled === "true";
  const cancel = el("button.cancel", { type: "button", onclick: () => isSent() || dialog.close() }, "Cancel");
  // The name whose earlier invite the operator has been asked about.
  let doubted;
  // Likewise, the mission that does not exist yet.
  let newMission;
  async function onsubmit(submit) {
    submit.preventDefault();
    if (isSent()) return;
    proceed.ariaDisabled = cancel.ariaDisabled = true;
    fill(outcome, el("strong", "Sent. It is too late to cancel."), el("p", "Waiting for the authority…"));
    try {
      const body = read();
      const isUnasked = body.mission && body.mission !== newMission && (await isUnknown(body.mission));
      const invite = !isUnasked && (await post(path, { ...body, ...(await form()) }));
      if (isUnasked) {
        newMission = body.mission;
        fill(outcome, el("p.error", "There is no mission ", el("bdi", newMission), ". Correct it, or go on to make it."));
      } else if (invite.added === false && doubted !== invite.name) {
        doubted = invite.name;
        fill(outcome, el("p.error", el("bdi", invite.name), NAME_TAKEN));
      } else if (isLoggedIn()) {
        // Also if she has left the page, since the earlier invite is void by now.
        dialog.close();
        showInvite(invite);
      }
    } catch ({ message, kind }) {
      fill(outcome, kind === "unavailable" && el("strong", "It may or may not have been done. Try again."), el("p.error", sentence(message)));
    }
    proceed.ariaDisabled = cancel.ariaDisabled = false;
  }
  const dialog = modal(el("form", { onsubmit }, el("h1", title), fields, outcome, el("div.pager", cancel, proceed)));
}

function add(given = "") {
  const input = (name, more) => el("input", { name, autocomplete: "off", spellcheck: false, ...more });
  const inputs = [input("name", { required: true }), input("mission", { required: true, value: given }), input("zone")];
  const labels = ["Name", "Mission", "Nearest zone, if known"].map((words, at) => el("label", words, inputs[at]));
  askForInvite("Add a device", labels, "devices", () => Object.fromEntries(inputs.map((it) => [it.name, it.value.trim()])));
}

function inviteAgain({ id, name }) {
  const title = ["A new invite for ", el("bdi", name)];
  askForInvite(title, el("p", "The earlier one stops working."), `devices/${id}/invite`, () => ({}));
}

function replace({ id, name, state }, asked) {
  const broken = el("input", { name: "broken", type: "checkbox" });
  openDialog({
    action: "replace",
    title: ["Replace the phone of ", el("bdi", name)],
    consequence: `The present phone is revoked for good, and what it has sent is quarantined${state === "active" ? ", unless it is only broken" : ""}. A new one gets its name and grants.`,
    fate: (bundles) => `Waiting for it, and to be dropped: ${bundles}.`,
    fields: state === "active" && el("label.check", broken, "It is broken and was not stolen, so deliver what it has sent"),
    vet: () => get(`devices/${part(asked)}`, { to_replace: true }),
    read: () => ["revoke", { devices: [id] }],
    async carryOut(reason, key) {
      const body = { phone: id, broken: broken.checked, reason, ...(await form()) };
      const done = await post(`devices/${part(asked)}/replace`, body, { key, wait_ms: 12_000 });
      const sent = done.quarantined && " What it has sent is in quarantine.";
      return () => showInvite(done, el("p", "The old phone is cut off: number ", link("revocations", done.number), " is committed.", sent));
    },
  });
}

export const addButton = (mission) => el("button.add.for-issuers", { onclick: () => add(mission) }, "Add a device…");

const isBeyondUse = ({ state }) => ["revoked", "revocation_pending"].includes(state);

export const inviteButtons = (device, asked) => [
  !device.joined_at &&
    !isBeyondUse(device) &&
    el("button.reinvite.for-issuers", { onclick: () => inviteAgain(device) }, "New invite…"),
  (device.joined_at || isBeyondUse(device)) &&
    el("button.replace.for-admins", { onclick: () => replace(device, asked) }, "Replace…"),
];

export function sheetPage(page, mission) {
  const [sheet, notes, pager] = [el("div.sheet"), el("div.unprinted"), el("span.pager")];
  const print = el("button.proceed", { onclick: () => window.print() }, "Print");
  page.root.append(el("div.bar", el("h1", "Invites for ", link("missions", mission)), pager), notes, sheet);
  let offset = 0;
  // Only until it has come, since a sheet must not change while it is being printed.
  const load = () => page.every(2000, show);
  const turn = (label, to) => el("button", { onclick: () => ((offset = to), load()) }, label);
  async function show() {
    const path = `missions/${part(mission)}`;
    const { items, total, next } = await get(`${path}/invites`, { ...(await form()), offset, limit: SHEET_INVITES });
    const others = (await get(path)).unjoined - total;
    fill(sheet, items.map(slip));
    fill(
      pager,
      items.length > 0 && `${number(offset + 1)}–${number(offset + items.length)} of ${number(total)}`,
      offset > 0 && turn("Previous", offset - SHEET_INVITES),
      next && turn("Next", next),
      items.length > 0 && print,
    );
    fill(
      notes,
      el("p", total ? "Whoever uses an invite first becomes that device, so cut the sheet up and guard it." : "You have no open invite for this mission."),
      others > 0 && el("p.error", `Left out: ${count(others, "device")} whose invite has expired or is another operator's. A device's page makes a new one.`),
      items.some((item) => !item.link) && el("p", el("small", sentence(NO_APP))),
    );
    return "done";
  }
  load();
}
