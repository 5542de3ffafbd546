// The buttons that revoke, suspend and resume.

import { capital, openDialog } from "./dialog.js";
import { el } from "./dom.js";

const CONSEQUENCES = {
  revoke: "This cannot be undone. What waits for them is dropped, and what they sent is quarantined.",
  suspend: "They get nothing and can send nothing until they are resumed. Their queues are kept.",
  resume: "They get what was kept for them, unless the preview says what else holds it.",
};

export const roleNote = () => el("small.for-others", "Your role cannot revoke, suspend or release.");

/** Without a `target`, the dialog asks for a list. */
export const restrictButtons = (actions, target, label) => [
  actions.map((action) =>
    el(`button.${action}.for-revokers`, { onclick: () => open(action, target, label) }, `${capital(action)}…`),
  ),
  actions.length > 0 && roleNote(),
];

/** One line is no table. Quotation marks keep a name's own comma. */
const inLines = (text) => (/[\n"]/.test(text.trim()) ? text : text.replaceAll(/[,;]\s*/g, "\n"));

function open(action, target, label) {
  const names = el("textarea", { name: "names", rows: 3, spellcheck: false });
  const missions = el("textarea", { name: "missions", rows: 1, spellcheck: false });
  const skip = el("input", { name: "skip", type: "checkbox" });
  const fields = [
    el("label", "Devices, or edges as FROM:TO: one a line, all on one with commas, or pasted from a spreadsheet", names),
    el("label", "Whole missions, one a line", missions),
    el("label.check", skip, "Go on without the names that are not known"),
  ];
  openDialog({
    action,
    title: [capital(action), target && [" ", el("bdi", label)]],
    consequence: CONSEQUENCES[action],
    fate: (bundles) => `Waiting for them, and to be dropped: ${bundles}.`,
    fields: target ? [] : fields,
    read() {
      // What is typed seldom ends in a line break, and the operator sees all of it.
      const list = names.value.trim() ? `${inLines(names.value)}\n` : null;
      return [action, target ?? { list, missions: missions.value.split("\n").filter(Boolean), skip_unknown: skip.checked }];
    },
  });
}
