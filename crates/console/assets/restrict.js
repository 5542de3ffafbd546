// The dialog that revokes, suspends or resumes: preview first, then confirm.

import { ask } from "./api.js";
import { count, el, fill, route } from "./dom.js";

const WORDS = {
  revoke: [
    "Revoke",
    "This cannot be undone. What waits for them is dropped, and what they sent is quarantined.",
  ],
  suspend: [
    "Suspend",
    "They get nothing and can send nothing until they are resumed. Their queues are kept.",
  ],
  resume: ["Resume", "They get what was kept for them."],
};

export const restrictButton = (action, name = "") =>
  el(`button.${action}`, { onclick: () => open(action, name) }, `${WORDS[action][0]}…`);

const lines = (box) =>
  box.value
    .normalize()
    .split("\n")
    .map((line) => line.trim())
    .filter(Boolean);

function targets(names, missions) {
  const named = (line) => {
    const [, from, to] = line.match(/^(.*?):(.*)$/) ?? [];
    return to === undefined ? { device: { line: 0, name: line } } : { edge: { line: 0, from, to } };
  };
  return [...lines(names).map(named), ...lines(missions).map((name) => ({ mission: { line: 0, name } }))];
}

function describe(hit) {
  const names = [...hit.device_names, ...hit.edge_names.map((ends) => ends.join(":"))].slice(0, 12);
  const more = hit.devices + hit.edges - names.length;
  return [
    el("strong", `Selected ${count(hit.devices, "device")} and ${count(hit.edges, "edge")}.`),
    el(
      "p",
      names.map((name) => el("bdi.chip", name)),
      more > 0 && el("span.chip", `${more} more`),
    ),
    hit.revoked > 0 && el("p", `Left out, since revoked for good: ${hit.revoked}.`),
  ];
}

function open(action, name) {
  const [verb, consequence] = WORDS[action];
  const names = el("textarea", { name: "names", rows: 3, value: name, spellcheck: false });
  const missions = el("textarea", { name: "missions", rows: 1, spellcheck: false });
  const reason = el("input", { name: "reason", autocomplete: "off" });
  const outcome = el("div.outcome", { role: "status" });
  // What was last previewed. Only that can be confirmed, and trying it again gets the same number.
  let previewed;

  const send = (request, preview) =>
    ask({ restrict: { ...request, action, reason: reason.value, skip_unknown: false, preview } });
  const show = (request, hit, note) => {
    fill(outcome, note && el("p.error", note), describe(hit));
    offer({ ...request, shown: hit.fingerprint });
  };
  // The authority does only what was shown. If that has changed, the operator sees it and decides again.
  const confirm = async () => {
    try {
      const { revocation } = await send(previewed, false);
      dialog.close();
      if (revocation) location.hash = route("revocations", revocation.number);
    } catch (error) {
      if (error.kind !== "refused") throw error;
      const hit = await send(previewed, true);
      if (hit.fingerprint === previewed.shown) throw error;
      show(previewed, hit, "This has changed since the preview. Nothing was done: check it again.");
    }
  };
  const step = async () => {
    [proceed.disabled, names.readOnly, missions.readOnly] = [true, true, true];
    try {
      if (previewed) {
        await confirm();
      } else {
        const request = {
          request: crypto.randomUUID().replaceAll("-", ""),
          selection: { targets: targets(names, missions) },
        };
        show(request, await send(request, true));
      }
    } catch (error) {
      fill(outcome, el("p.error", error.message));
    }
    [proceed.disabled, names.readOnly, missions.readOnly] = [false, false, false];
  };
  const offer = (request) => {
    previewed = request;
    proceed.textContent = request ? verb : "Preview";
    proceed.className = request ? `proceed ${action}` : "proceed";
  };
  names.oninput = missions.oninput = () => {
    offer(undefined);
    fill(outcome);
  };
  // The second click of a double click must not confirm what the first previewed.
  const proceed = el("button.proceed", { onclick: (click) => click.detail > 1 || step() }, "Preview");
  const dialog = el(
    "dialog",
    { onclose: () => dialog.remove() },
    el("h1", verb),
    el("p", consequence),
    el("label", "Devices, or edges as FROM:TO, one a line", names),
    el("label", "Whole missions, one a line", missions),
    el("label", "Reason, for the audit log", reason),
    outcome,
    el("div.pager", el("button", { onclick: () => dialog.close() }, "Cancel"), proceed),
  );
  document.body.append(dialog);
  dialog.showModal();
}
