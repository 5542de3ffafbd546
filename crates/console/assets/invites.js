// Adding, inviting and replacing devices, and a mission's sheet of invites.

import { get, isLoggedIn, overview, part, post } from "./api.js";
import { openDialog } from "./dialog.js";
import { count, el, fill, link, number, sentence, time } from "./dom.js";

const SHEET_INVITES = 300;
const NO_APP = "For links that open the web app, start the console with `postern console --app URL`.";

const form = async () => ({ app: (await overview()).app, qr: true });

const slip = ({ name, invite, link, qr_svg, expires_at }) =>
  el(
    "figure.invite",
    el("figcaption", el("strong", el("bdi", name)), el("small", "Works once, until ", time(expires_at))),
    qr_svg && el("img", { src: `data:image/svg+xml,${encodeURIComponent(qr_svg)}`, alt: `QR code for ${name}` }),
    // Not a link to click, which would enrol the operator's own browser.
    el("code", link ?? invite),
  );

const find = (path) => get(path).catch((error) => (error.kind === "not_found" ? null : Promise.reject(error)));

/** What may be a slip in a new device's name or mission. Each has a box to tick, since a second Enter confirms nothing. */
async function doubtsAbout({ name, mission }) {
  if (!name || !mission) throw new Error("give a name and a mission");
  // A key for one mission may not look others' devices up. The authority refuses a namesake in any case.
  const [known, group] = await Promise.all([get(`devices/${part(name)}`).catch(() => null), find(`missions/${part(mission)}`)]);
  const doubts = {};
  if (known && !known.device.joined_at) {
    const warning = [el("bdi", known.device.name), " exists, and has not joined yet. Give another person another name."];
    doubts.same_person = [warning, "It is the same person, so show that invite again"];
  }
  if (!known && !group) doubts.new_mission = [["There is no mission ", el("bdi", mission), "."], "Make that mission"];
  return doubts;
}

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
function askForInvite(title, fields, path, read, vet = async () => ({})) {
  const outcome = el("div.outcome", { role: "status" });
  const proceed = el("button.proceed", "Make the invite");
  const isSent = () => proceed.ariaDisabled === "true";
  const cancel = el("button.cancel", { type: "button", onclick: () => isSent() || dialog.close() }, "Cancel");
  // A tick is for the name and mission that it was asked about.
  const oninput = ({ target }) => outcome.contains(target) || isSent() || fill(outcome);
  async function onsubmit(submit) {
    submit.preventDefault();
    if (isSent()) return;
    const ticked = new Set([...outcome.querySelectorAll(":checked")].map((box) => box.name));
    proceed.ariaDisabled = cancel.ariaDisabled = true;
    fill(outcome, el("strong", "Sent. It is too late to cancel."), el("p", "Waiting for the authority…"));
    try {
      const body = read();
      const doubts = Object.entries(await vet(body));
      if (doubts.every(([name]) => ticked.has(name))) {
        const invite = await post(path, { ...body, ...(ticked.has("same_person") && { same_person: true }), ...(await form()) });
        // Also if she has left the page, since the earlier invite is void by now.
        if (isLoggedIn()) {
          dialog.close();
          showInvite(invite, invite.added === false && el("p.error", "Nothing was added. This is the invite from before."));
        }
      } else {
        const ask = ([name, [warning, words]]) => [el("p.error", warning), el("label.check", el("input", { name, type: "checkbox" }), words)];
        fill(outcome, doubts.flatMap(ask));
      }
    } catch ({ message, kind }) {
      fill(outcome, kind === "unavailable" && el("strong", "It may or may not have been done. Try again."), el("p.error", sentence(message)));
    }
    proceed.ariaDisabled = cancel.ariaDisabled = false;
  }
  const dialog = modal(el("form", { onsubmit, oninput }, el("h1", title), fields, outcome, el("div.pager", cancel, proceed)));
}

function add(given = "") {
  const input = (name, more) => el("input", { name, autocomplete: "off", spellcheck: false, ...more });
  const inputs = [input("name", { required: true }), input("mission", { required: true, value: given }), input("zone")];
  const labels = ["Name", "Mission", "Nearest zone, if known"].map((words, at) => el("label", words, inputs[at]));
  const read = () => Object.fromEntries(inputs.map((it) => [it.name, it.value.trim()]));
  askForInvite("Add a device", labels, "devices", read, doubtsAbout);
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
  // The last name on each earlier page. An offset would pass people over when others join meanwhile.
  let ends = [];
  // Only until it has come, since a sheet must not change while it is being printed.
  const load = () => page.every(2000, show);
  const turn = (label, to) => el("button", { onclick: () => ((ends = to), load()) }, label);
  async function show() {
    const wanted = { ...(await form()), after: ends.at(-1), limit: SHEET_INVITES };
    const { items, total, next, left_out } = await get(`missions/${part(mission)}/invites`, wanted);
    const offset = ends.length * SHEET_INVITES;
    const leftOut = left_out.names.flatMap((name) => [" ", el("bdi", name), ","]).slice(0, -1);
    fill(sheet, items.map(slip));
    fill(
      pager,
      items.length > 0 && `${number(offset + 1)}–${number(offset + items.length)} of ${number(offset + total)}`,
      offset > 0 && turn("Previous", ends.slice(0, -1)),
      next && turn("Next", [...ends, items.at(-1).name]),
      items.length > 0 && print,
    );
    fill(
      notes,
      el("p", offset + total ? "Whoever uses an invite first becomes that device, so cut the sheet up and guard it." : "You have no open invite for this mission."),
      left_out.count > 0 &&
        el("p.error", `Left out: ${count(left_out.count, "device")} whose invite has expired or is another operator's. A device's page makes a new one:`, leftOut),
      items.some((item) => !item.link) && el("p", el("small", sentence(NO_APP))),
    );
    return "done";
  }
  load();
}
