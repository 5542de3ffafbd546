// One report, SOS, notice or order, as the history and the alarm show it.

import { el } from "./dom.js";
import { files } from "./files.js";
import { act, age, badge, button, counted, desk, missions, name, now, person, place } from "./parts.js";
import { ago, has, moment, t, time } from "./words.js";

export const STANDINGS = ["acknowledged", "delivered", "waiting", "unknown", "failed"];
/** A report that took longer than this says when it was written. */
const PROMPT_MS = 120_000;

export const entry = (it) => ({ order, notice })[it.kind]?.(it) ?? report(it);

const text = (words) => words && el("p.text", { dir: "auto" }, words);

function quote(about) {
  if (!about) return null;
  const words = el("bdi", about.text + (about.is_cut ? "…" : ""));
  return el("blockquote", about.order ? button("link", words, () => desk.show("order", about.order)) : words);
}

function written({ at, sent_at, is_sent_after }) {
  if (!sent_at || at - sent_at < PROMPT_MS) return null;
  return badge("warn", t(is_sent_after ? "report.written_after" : "report.written", { time: moment(sent_at) }));
}

export function report(it) {
  const isSos = it.kind === "sos";
  const isOpen = !it.acknowledgement && (isSos || it.asks_ack);
  const acknowledge = () => act(`/v1/entries/${it.number}/acknowledge`);
  return el(
    `article.entry.${it.kind}.${isOpen ? "open" : ""}`,
    el(
      "div.head",
      isSos ? badge("solid", t("sos")) : it.asks_ack && badge("bad", t("urgent")),
      person(it.person),
      missions(it.missions),
      written(it),
      el("span.when", isSos && isOpen && `${ago(it.at, now())} · `, time(it.at)),
    ),
    quote(it.about),
    text(it.text),
    it.position && el("p.position", el("small", t("position")), place(it.position), age(it.measured_at)),
    files(it),
    el(
      "div.actions",
      isOpen && button("primary.acknowledge", t(isSos ? "sos.take_up" : "report.acknowledge"), acknowledge),
      button(isOpen ? "reply" : "link.reply", t("report.reply"), () => desk.compose(it.person, it)),
      it.acknowledgement && acknowledgement(it.acknowledgement, isSos),
    ),
  );
}

function acknowledgement({ sendings: [{ by, at }], tally, refusals }, isSos) {
  const [tone, told] = tally.acknowledged
    ? ["good", "seen"]
    : tally.delivered
      ? ["good", "delivered"]
      : tally.failed || refusals.length
        ? ["bad", "failed"]
        : ["warn", tally.unknown ? "unknown" : "waiting"];
  const who = t(isSos ? "sos.taken_up" : "report.acknowledged", { name: by, time: moment(at) });
  return el("span.taken", who, badge(tone, t(`told.${told}`)));
}

function notice(it) {
  const { count, at_least, reason } = it.notice;
  const what = !count ? t("notice.some") : t(at_least ? "notice.at_least" : "notice.count", { count });
  const why = has(`notice.${reason}`) ? t(`notice.${reason}`) : t("notice.other", { reason });
  return el(
    "article.entry.notice",
    el("div.head", it.person && person(it.person), missions(it.missions), el("span.when", time(it.at))),
    el("p", `${what} ${why}`),
  );
}

const audience = (to) => (to === "everyone" ? el("strong", t("everyone")) : to.person ? person(to.person) : missions(to.missions));

export const standing = (kind, asksAck) => t(kind === "delivered" && asksAck ? "standing.unacknowledged" : `standing.${kind}`);

function drawn(tag, attributes) {
  const node = document.createElementNS("http://www.w3.org/2000/svg", tag);
  Object.entries(attributes).forEach(([key, value]) => node.setAttribute(key, value));
  return node;
}

function progress({ tally, asks_ack }) {
  const present = STANDINGS.filter((kind) => tally[kind]);
  const tone = (kind) => (kind === "delivered" && !asks_ack ? "acknowledged" : kind);
  const total = present.reduce((sum, kind) => sum + tally[kind], 0);
  // The page's policy bars a style attribute, and a drawing needs none.
  const bar = drawn("svg", { class: "bar", viewBox: `0 0 ${total} 1`, preserveAspectRatio: "none", "aria-hidden": true });
  let x = 0;
  for (const kind of present) {
    bar.append(drawn("rect", { class: tone(kind), x, width: tally[kind], height: 1 }));
    x += tally[kind];
  }
  const legend = present.map((kind) => el(`span.standing.${tone(kind)}`, counted(standing(kind, asks_ack), tally[kind])));
  return present.length > 0 && [bar, el("div.legend", legend)];
}

/** Whatever the count of recipients cannot say. */
function remarks(it) {
  const isEmpty = it.is_counted && !it.unsent && !it.withdrawn && !it.refusals.length && !Object.keys(it.tally).length;
  const stopFailed = ["barred", "over_limit", "unknown"].some((answer) => it.stop_answers[answer]);
  const refusal = (code) => (code === "expired" ? t("order.expired_unsent") : t("order.refused", { code }));
  return [
    it.sendings.slice(1).map(({ by, at }) => el("p.remark", t("order.sent_again", { name: by, time: moment(at) }))),
    it.taken_back && el("p.remark.bad", t("order.taken_back", { name: it.taken_back.by, time: moment(it.taken_back.at) })),
    it.is_being_stopped && el("p.remark.warn", t("order.being_stopped")),
    stopFailed && el("p.remark.bad", t("order.stop_failed")),
    it.withdrawn > 0 && el("p.remark", t(it.withdrawn === it.parts ? "order.withdrawn" : "order.partly_withdrawn")),
    it.unsent > 0 && el("p.remark.warn", t("order.unsent")),
    !it.is_counted && el("p.remark", t("order.counting")),
    it.refusals.map((code) => el("p.remark.bad", refusal(code))),
    isEmpty && el("p.remark.bad", t("order.nobody")),
  ];
}

export function order(it, actions = button("link.details", t("order.details"), () => desk.show("order", it.number))) {
  const validity = t(it.expires_at < now() ? "order.expired" : "order.valid_until", { time: moment(it.expires_at) });
  return el(
    "article.entry.order",
    el(
      "div.head",
      it.urgent && badge("bad", t("urgent")),
      el("strong.officer", name(it.sendings[0].by)),
      el("small", t("order.to")),
      audience(it.audience),
      el("span.when", time(it.at)),
    ),
    quote(it.about),
    text(it.text),
    progress(it),
    remarks(it),
    el("div.actions", actions, el("small.validity", validity)),
  );
}
