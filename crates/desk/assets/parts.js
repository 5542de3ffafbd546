// What several views share. Nothing goes into the address, since a browser keeps its history.

import { el, fill } from "./dom.js";
import { call } from "./login.js";
import { ago, failure, inert, number, t } from "./words.js";

/** The shift that is on screen. `desk.js` fills it in at each login. */
export const desk = { mission: null, missions: [], people: 0, offset: 0, show: null, compose: null, refresh: null };

/** By the network's clock. */
export const now = () => Date.now() + desk.offset;

export function get(path, query = {}) {
  const given = Object.entries(query).filter(([, value]) => value !== null && value !== undefined && value !== "");
  return call(`${path}?${new URLSearchParams(given)}`);
}

export const newKey = () => crypto.randomUUID();
export const button = (kind, label, onclick, more = {}) => el(`button.${kind}`, { type: "button", onclick, ...more }, label);
export const badge = (tone, label) => el(`span.badge.${tone}`, label);
export const name = (text) => el("bdi", inert(text));
export const person = (text) => button("link.person", name(text), () => desk.show("person", text));
export const missions = (names) => names.map((mission) => el("span.mission", name(mission)));

/** No browser remembers what is typed here, or sends it off to be checked. */
export const field = (spec, more) => el(spec, { autocomplete: "off", spellcheck: false, dir: "auto", ...more });

export const searchBox = (label, changed) =>
  field("input.search", { type: "search", placeholder: label, ariaLabel: label, maxLength: 200, oninput: changed });

export const age = (ms) => el(`span.age.${freshness(ms)}`, ago(ms, now()));

export function freshness(ms) {
  const minutes = (now() - ms) / 60_000;
  return minutes < 30 ? "good" : minutes < 180 ? "warn" : "old";
}

export const place = ({ lat, lon, accuracy }) => [
  el("bdi.coordinates", { dir: "ltr" }, `${lat.toFixed(5)}, ${lon.toFixed(5)}`),
  accuracy !== undefined && el("small", t("position.accuracy", { metres: accuracy })),
];

/** One of `options` is chosen. Each is a value and its label. */
export const tabs = (options, chosen, choose) =>
  options.map(([value, label]) => button(`tab.${value ?? "all"}`, label, () => choose(value), { ariaPressed: value === chosen }));

export function pager({ count, page }, from, go) {
  if (count <= page && !from) return null;
  return el(
    "div.pager",
    el("span", t("page.range", { first: Math.min(from + 1, count), last: Math.min(from + page, count), count })),
    button("previous", t("page.previous"), () => go(Math.max(0, from - page)), { disabled: !from }),
    button("next", t("page.next"), () => go(from + page), { disabled: from + page >= count }),
  );
}

export const counted = (label, count) => [label, el("span.count", number(count))];

/** Each item keeps its own node, so that what comes in moves neither the focus nor the place where she reads. */
export function keyed(list, items, draw) {
  const nodes = new Map([...list.children].map((node) => [node.dataset.number, node]));
  const wanted = new Set(items.map((item) => String(item.number)));
  nodes.forEach((node, key) => wanted.has(key) || node.remove());
  items.forEach((item, index) => {
    const node = nodes.get(String(item.number)) ?? el("li");
    node.dataset.number = item.number;
    fill(node, draw(item));
    if (list.children[index] !== node) list.insertBefore(node, list.children[index] ?? null);
  });
}

function ask(text, choices) {
  return new Promise((resolve) => {
    const buttons = choices.map(([kind, label]) => button(kind, label, () => dialog.close(kind)));
    const onclose = () => (dialog.remove(), resolve(dialog.returnValue));
    const dialog = el("dialog", { onclose, ariaLabel: text }, el("p", text), el("div.actions", buttons));
    document.body.append(dialog);
    dialog.showModal();
  });
}

export const confirm = async (question, yes) => (await ask(question, [["cancel", t("cancel")], ["primary", yes]])) === "primary";

/** For a button: does it, shows the result at once, and says so if it has failed. */
export async function act(path, body = {}) {
  try {
    await call(path, body);
    return true;
  } catch (error) {
    if (error.code !== "unauthorized") ask(failure(error), [["cancel", t("close")]]);
    return false;
  } finally {
    desk.refresh();
  }
}
