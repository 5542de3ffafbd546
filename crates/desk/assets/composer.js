// Writing an order or an answer.

import { el, fill } from "./dom.js";
import { call, me } from "./login.js";
import { button, confirm, desk, field, name, newKey, tabs } from "./parts.js";
import { amount, failure, inert, number, t } from "./words.js";

const TEXT_CHARS_MAX = 10_000;
const VALIDITIES = [[1, "hour"], [6, "hour"], [12, "hour"], [24, "hour"], [3, "day"], [7, "day"]];
const seconds = ([count, unit]) => count * (unit === "day" ? 86_400 : 3_600);

const blank = () => ({ key: newKey(), text: "", urgent: false, ask_ack: true, valid_for_seconds: 86_400 });
/** It outlasts a login that has run out, in memory, and shows only to the officer who wrote it. */
let draft;

export const forgetDraft = () => (draft = undefined);

export function composer() {
  if (draft?.officer !== me.name) draft = { ...blank(), officer: me.name, kind: "missions", missions: [] };
  let isSending = false;

  const change = (fields) => (Object.assign(draft, fields), status.replaceChildren(), draw());
  const tick = (key, label) => {
    const box = el(`input.${key}`, { type: "checkbox", onchange: () => change({ [key]: box.checked }) });
    return [box, el("label.tick", box, label)];
  };
  const text = field("textarea", { rows: 7, maxLength: TEXT_CHARS_MAX, ariaLabel: t("compose.text"), placeholder: t("compose.text") });
  text.oninput = () => change({ text: text.value });
  text.onkeydown = (event) => event.key === "Enter" && (event.ctrlKey || event.metaKey) && send();
  const [[urgent, urgentLabel], [askAck, askAckLabel]] = [tick("urgent", t("compose.urgent")), tick("ask_ack", t("compose.ask_ack"))];
  const validity = el("select.validity", VALIDITIES.map((it) => el("option", { value: seconds(it) }, amount(...it))));
  validity.onchange = () => change({ valid_for_seconds: Number(validity.value) });
  const picker = el("select.pick", { ariaLabel: t("compose.add_mission") });
  picker.onchange = () => picker.value && change({ missions: [...new Set([...draft.missions, picker.value])] });
  const [kinds, audience, status] = [el("div.tabs"), el("div.audience"), el("p.outcome", { role: "status" })];
  const submit = button("primary.send", t("compose.send"), send);

  const to = () => ({ missions: { missions: draft.missions }, everyone: "everyone", person: { person: draft.person } })[draft.kind];

  async function send() {
    if (submit.disabled) return;
    if (draft.kind === "everyone" && !(await confirm(t("compose.everyone_question", { count: desk.people }), t("compose.send")))) return;
    // The key stays until the desk has answered, so that a second try sends nothing twice.
    const { key, text, urgent, ask_ack, valid_for_seconds } = draft;
    const answers = draft.kind === "person" ? draft.answers?.number : undefined;
    isSending = true;
    change({});
    try {
      const order = await call("/v1/orders", { key, to: to(), text, urgent, ask_ack, valid_for_seconds, answers });
      Object.assign(draft, blank(), { ask_ack: draft.kind !== "person", answers: null });
      fill(status, t("compose.stored"), " ", button("link", t("order.details"), () => desk.show("order", order.number)));
      desk.refresh();
    } catch (error) {
      fill(status, el("span.error", error.code === "unreachable" ? t("compose.unsure") : failure(error)));
    }
    isSending = false;
    draw();
  }

  function draw() {
    if (!me) return;
    const options = [["missions", t("people.missions")], !me.missions && ["everyone", t("everyone")], draft.person && ["person", name(draft.person)]];
    fill(kinds, tabs(options.filter(Boolean), draft.kind, (kind) => change({ kind })));
    const members = (mission) => number(desk.missions.find((it) => it.name === mission)?.members ?? 0);
    const chip = (mission) => {
      const remove = () => change({ missions: draft.missions.filter((it) => it !== mission) });
      return button("chip", [name(mission), el("span.count", members(mission)), "×"], remove, { title: t("compose.remove") });
    };
    fill(
      audience,
      draft.kind === "missions" && draft.missions.map(chip),
      draft.kind === "everyone" && el("p.remark", t("compose.everyone", { count: desk.people })),
      draft.kind === "person" && draft.answers?.text && el("blockquote", el("bdi", draft.answers.text.slice(0, 140))),
    );
    picker.hidden = draft.kind !== "missions";
    picker.value = "";
    if (text.value !== draft.text) text.value = draft.text;
    // The app asks for an acknowledgement of every urgent message.
    [urgent.checked, askAck.checked, askAck.disabled] = [draft.urgent, draft.ask_ack || draft.urgent, draft.urgent];
    validity.value = draft.valid_for_seconds;
    text.readOnly = isSending;
    submit.disabled = isSending || !draft.text.trim() || (draft.kind === "missions" && !draft.missions.length);
  }

  function listMissions() {
    const options = desk.missions.filter((it) => it.members).map((it) => el("option", { value: it.name }, inert(it.name)));
    fill(picker, el("option", { value: "" }, t("compose.add_mission")), options);
    draw();
  }

  const rows = [kinds, audience, picker, text, urgentLabel, askAckLabel, el("label.row", t("compose.valid_for"), validity), submit, status];
  listMissions();
  return {
    node: el("aside.composer", el("h2", t("compose.title")), rows),
    listMissions,
    /** An order that she has begun keeps its recipients while she looks around. */
    followMission: () => draft.text || change({ kind: "missions", missions: desk.mission ? [desk.mission] : [] }),
    writeTo(person, answers = null) {
      change({ kind: "person", person, answers, ...(!draft.text && { ask_ack: false }) });
      text.focus();
    },
  };
}
