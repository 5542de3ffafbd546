// The dialog of every change: preview first, then confirm exactly that.

import { post, unlessPending } from "./api.js";
import { count, el, fill, number, pendingNote, route, span, time } from "./dom.js";

export const ROWS_SHOWN = 20;
const COMMIT_WAIT_MS = 12_000;
const UNFINISHED = new Map([
  ["unavailable", "It may or may not have been done. Trying again is safe, and Revocations shows it if it was."],
  ["pending", "It is logged, but not yet in force on every relay. Try again for the outcome."],
]);

// While the authority waits for relays it previews nothing, but keeps deliveries closed for these once they are sent.
const CUTS_OFF = ["revoke", "suspend", "replace"];

export const capital = (word) => word[0].toUpperCase() + word.slice(1);

const faults = (rows) =>
  rows.slice(0, ROWS_SHOWN).map(({ line, message }) => el("p.error", line > 0 && `line ${line}: `, message));

export const waiting = ({ bundles, files, uncounted_edges }) =>
  count(bundles, "bundle") +
  (files ? ` and ${count(files, "file")}` : "") +
  (uncounted_edges ? `, and an unknown number on ${count(uncounted_edges, "edge")}` : "");

// The authority words these for the command line.
const CAUSES = new Map([
  ["some_are_released", "Some of it is released, and may not be collected yet. To delete that too, tick “Also what is released and not yet collected”."],
]);

const afterCutOff = (at) => ["That time is after the phone was cut off, at ", time(at), ". If it was stolen, this delivers all that the thief sent."];

const otherMission = ({ name, devices, leads }) =>
  el("bdi.chip", `${name} (${leads.length ? `led by ${leads.join(", ")}` : count(devices, "member")})`);

function describe(hit, fate) {
  const names = [...hit.device_names, ...hit.edge_names.map((ends) => ends.join(":"))];
  const more = hit.devices + hit.edges - names.length;
  return [
    el("strong", hit.freed ? `This frees at most ${waiting(hit.freed)}.` : `Selected ${count(hit.devices, "device")} and ${count(hit.edges, "edge")}.`),
    hit.waiting && el("p", fate(waiting(hit.waiting))),
    hit.cut_off_at && el("p.error", afterCutOff(hit.cut_off_at)),
    hit.other_mission_count > 0 && [
      el("p.error", `This also hits ${count(hit.other_mission_count, "other mission")}:`),
      el("p.missions", hit.other_missions.map(otherMission)),
    ],
    hit.withdrawn > 0 && el("p", `Withdrawn, with their mail kept: ${count(hit.withdrawn, "edge")}.`),
    hit.moved_back_ms > 0 &&
      el("p.error", `Your time counts as ${span(hit.moved_back_ms)} earlier, since the network's clocks may have been off by that much then. If you know that they were right, tick that box.`),
    hit.skipped_count > 0 && [el("p.error", `Skipped ${count(hit.skipped_count, "name")}:`), faults(hit.skipped)],
    hit.ended > 0 && el("p.error", `Still closed afterwards, since they have left or nothing permits them: ${number(hit.ended)}.`),
    hit.still_closed > 0 && [
      el("p.error", `Still closed afterwards, for another reason: ${number(hit.still_closed)}.`),
      hit.still_closed_names.slice(0, ROWS_SHOWN).map((line) => el("p.error", el("bdi", line))),
    ],
    hit.already > 0 && el("p", `In that state already: ${number(hit.already)}.`),
    hit.revoked > 0 && el("p", `Left out, since revoked for good: ${number(hit.revoked)}.`),
    pendingNote(hit.pending),
    el("h3", "Selected"),
    el(
      "p.selected",
      names.map((name) => el("bdi.chip", name)),
      more > 0 && el("span.chip", `${number(more)} more`),
    ),
  ];
}

/** A dialog belongs to the page and the login under which it was opened. */
export const closeDialogs = () => document.querySelectorAll("dialog").forEach((dialog) => dialog.close());

/** `read` returns the path and the body of the request that the `fields` make.
 * `fate` says what becomes of the bundles that the preview has counted.
 * `carryOut` is for a change that the request only previews. It returns what to do once the dialog has closed.
 * `vet` fails if that change would be refused.
 * `explain` draws a preview that is no restriction's, and `bind` returns what holds the change to it.
 * `destination` returns the page to show once such a change is committed, and `cutsOff` whether it takes anything away. */
export function openDialog({ action, title, consequence, fate, fields, read, carryOut, vet, ...own }) {
  const { explain = (hit) => describe(hit, fate), bind = (hit) => ({ shown: hit.fingerprint }), destination, cutsOff } = own;
  const reason = el("input", { name: "reason", autocomplete: "off" });
  const outcome = el("div.outcome", { role: "status" });
  // What was last previewed. Only that can be confirmed, and trying it again gets the same number.
  let previewed;
  // The time of the cut-off, while the operator is yet to be asked again about it.
  let doubt;
  let [isBusy, isSent, edits] = [false, false, 0];

  const send = ([path, body, key], dry_run) =>
    post(path, { ...body, reason: reason.value, dry_run }, { key, wait_ms: destination ? COMMIT_WAIT_MS : 0 });
  const offer = (request, ...content) => {
    previewed = request;
    proceed.textContent = request ? capital(action) : "Preview";
    proceed.className = request ? `proceed ${action}` : "proceed";
    fill(outcome, content);
  };
  const show = ([path, body, key], hit, notes) => {
    doubt = hit.cut_off_at;
    offer([path, { ...body, ...bind(hit) }, key], notes.map((note) => el("p.error", note)), explain(hit));
  };

  function askAgain() {
    fill(outcome, el("strong", "Was the phone in its owner's hands until the end?"), el("p.error", afterCutOff(doubt)));
    proceed.textContent = `Yes, ${action} all of it`;
    doubt = undefined;
    // A second press of the same key must not answer.
    cancel.focus();
  }

  async function preview() {
    const [seen, request] = [edits, [...read(), crypto.randomUUID()]];
    try {
      await vet?.();
      const hit = await send(request, true);
      if (seen === edits) show(request, hit, hit.notes ?? []);
    } catch (error) {
      if (error.kind !== "unavailable" || !(cutsOff?.() ?? CUTS_OFF.includes(action)) || seen !== edits) throw error;
      offer(
        request,
        el("strong", "The authority cannot preview this now, and nothing is done yet."),
        el("p", "If it waits for relays, deliveries start by themselves once those are back. Send this without a preview, and they stay closed until it is done."),
        el("p.error", error.message),
      );
      proceed.textContent = `${capital(action)} without a preview`;
      // A key that was pressed for the preview must not send it.
      cancel.focus();
    }
  }

  // Its page follows it to the commit.
  async function restrict() {
    const { number, state } = await send(previewed, false).catch(unlessPending);
    return () => (location.hash = destination && state === "committed" ? destination() : route("revocations", number));
  }

  // The authority does only what was shown. If that has changed, the operator sees it and decides again.
  async function confirm() {
    setSent(true);
    fill(outcome, el("strong", "Sent. It is too late to cancel."), el("p", "Waiting for the authority…"));
    try {
      const goOn = await (carryOut ?? restrict)(reason.value, previewed[2]);
      dialog.close();
      goOn();
    } catch (error) {
      if (UNFINISHED.has(error.kind)) cancel.textContent = "Close";
      if (error.kind !== "refused") throw error;
      const hit = await send(previewed, true);
      if (Object.entries(bind(hit)).every(([field, value]) => previewed[1][field] === value)) throw error;
      show(previewed, hit, ["This has changed since the preview. Nothing was done: check it again."]);
    } finally {
      setSent(false);
    }
  }

  function setSent(sent) {
    cancel.ariaDisabled = isSent = sent;
    if (sent) proceed.focus();
    for (const input of form.querySelectorAll("input, textarea, select")) input.disabled = sent;
  }

  async function step(submit) {
    submit.preventDefault();
    if (isBusy) return;
    if (previewed && doubt) return askAgain();
    const isConfirming = Boolean(previewed);
    proceed.ariaDisabled = isBusy = true;
    await (isConfirming ? confirm() : preview()).catch(({ message, kind, cause, rows = [] }) => {
      const unsure = isConfirming && UNFINISHED.has(kind) && el("strong", UNFINISHED.get(kind));
      fill(outcome, unsure, el("p.error", CAUSES.get(cause) ?? message), faults(rows.filter((row) => !message.includes(row.message))));
    });
    proceed.ariaDisabled = isBusy = false;
  }

  function onkeydown(press) {
    // A key that is held down must not confirm what it has just previewed.
    if ((press.key === "Enter" && press.repeat) || (press.key === "Escape" && isSent)) press.preventDefault();
    else if (press.key === "Enter" && (press.ctrlKey || press.metaKey)) form.requestSubmit();
  }

  function oninput({ target }) {
    if (target === reason) return;
    edits += 1;
    offer(undefined);
  }

  // Nor must the second click of a double click.
  const proceed = el("button.proceed", { onclick: (click) => click.detail < 2 }, "Preview");
  const cancel = el("button.cancel", { type: "button", onclick: () => isSent || dialog.close() }, "Cancel");
  const form = el(
    "form",
    { onsubmit: step, oninput },
    el("h1", title),
    el("p", consequence),
    fields,
    el("label", "Reason, for the audit log", reason),
    outcome,
    el("div.pager", cancel, proceed),
  );
  const dialog = el("dialog", { onclose: () => dialog.remove(), oncancel: () => !isSent, onkeydown }, form);
  document.body.append(dialog);
  dialog.showModal();
}
