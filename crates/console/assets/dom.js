// Building blocks of the pages. Strings only ever become text nodes, so a name cannot become markup.

const present = (children) => children.flat(Infinity).filter((child) => child || child === 0);

/** `el("a.big", { href, onclick }, children...)`; the properties may be left out. */
export function el(spec, ...children) {
  const [tag, ...classes] = spec.split(".");
  const node = document.createElement(tag);
  node.classList.add(...present(classes));
  if (children[0]?.constructor === Object) Object.assign(node, children.shift());
  node.append(...present(children));
  return node;
}

/** What a link or a row's button stands for, wherever it is drawn. */
const meaning = (node) => node.href ?? (node.matches("td button") && node.value);
// That of the one which had the focus when a refresh took it away.
let missed;
addEventListener("focusin", () => (missed = undefined));

/** Changes only what differs, so that a refresh keeps the focus, the scrolling and a selection. */
export function fill(node, ...children) {
  const focused = meaning(document.activeElement);
  patchChildren(node, [...el("div", ...present(children)).childNodes]);
  // In a list that has shifted, Enter must not act on another row.
  if (focused && meaning(document.activeElement) !== focused) {
    document.activeElement.blur();
    missed = focused;
  }
  if (missed)
    [...node.querySelectorAll("a, button")].find((next) => meaning(next) === missed)?.focus({ preventScroll: true });
}

const isAlike = (old, next) => old.nodeName === next?.nodeName && old.className === next.className;

/** Nodes come and go at the first difference, so that a button behind a new remark stays the same button. */
function patchChildren(node, children) {
  const olds = [...node.childNodes];
  const differing = olds.findIndex((old, index) => !isAlike(old, children[index]));
  const [start, surplus] = [differing < 0 ? olds.length : differing, olds.length - children.length];
  olds.slice(start, start + Math.max(surplus, 0)).forEach((old) => old.remove());
  children.slice(start, start + Math.max(-surplus, 0)).forEach((next) => node.insertBefore(next, olds[start] ?? null));
  children.forEach((next, index) => {
    const old = node.childNodes[index];
    if (old === next) return;
    if (old.nodeName !== next.nodeName) old.replaceWith(next);
    else if (old instanceof Element) patch(old, next);
    else if (old.data !== next.data) old.data = next.data;
  });
}

function patch(old, next) {
  for (const { name } of [...old.attributes]) if (!next.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of next.attributes)
    if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  old.onclick = next.onclick;
  patchChildren(old, [...next.childNodes]);
}

export const route = (page, argument) => `#${page}/${encodeURIComponent(argument)}`;
export const link = (page, argument) => el("a", { href: route(page, argument) }, el("bdi", String(argument)));

const TONES = {
  active: "good",
  committed: "good",
  confirmed: "good",
  pending: "warn",
  suspension_pending: "warn",
  revocation_pending: "warn",
  end_pending: "warn",
  suspended: "warn",
  lapsed: "warn",
  invite_expired: "warn",
  revoked: "bad",
};
export const words = (code) => code.replaceAll("_", " ");
export const badge = (state) => el(`span.badge.${TONES[state] ?? ""}`, words(state));

/** For a page that shows what this number changes, while it is not committed. */
export const pendingNote = (number) =>
  number &&
  el("p.trouble.pending", el("a", { href: route("revocations", number) }, `Number ${number}`), " is NOT committed yet, so a relay may still deliver as before.");

/** A row is its cells, with perhaps a `tone`. On a narrow screen each cell shows its own heading. */
export function table(headings, rows, empty = "None.") {
  if (!rows.length) return el("p.empty", empty);
  const cell = (content, column) => {
    const node = el("td", typeof content === "string" ? el("bdi", content) : content);
    node.dataset.heading = headings[column];
    return node;
  };
  const head = headings.map((heading) => el("th", heading));
  const body = rows.map((row) => el(`tr.${row.tone ?? ""}`, row.map(cell)));
  return el("table", el("thead", el("tr", head)), el("tbody", body));
}

/** `options` has the words for each value. */
export const choice = (name, options, chosen) =>
  el("select", { name }, Object.entries(options).map(([value, label]) => el("option", { value, selected: value === chosen }, label)));

export const card = (title, ...content) => el("div.card.flush", el("h2", title), content);

/** Shows `quoted` parts of the authority's sentences as commands. */
export const sentence = (text) =>
  text.split("`").map((part, index) => el(index % 2 ? "code" : "bdi", part));

export const tile = (label, value, note, tone = "") =>
  el(`div.card.tile.${tone}`, el("h3", label), el("strong", value), el("span", note));

/** Sorts things with a `zone` and a `name` into one list a zone. */
export function byZone(things) {
  const sorted = things.toSorted((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  return [...Map.groupBy(sorted, (thing) => thing.zone)].sort(([a], [b]) => a.localeCompare(b));
}

export const number = (value) => Math.round(value).toLocaleString("en");
export const compact = (value) =>
  value.toLocaleString("en", { notation: "compact", maximumSignificantDigits: 3 });
export const count = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;
export const time = (ms) =>
  ms ? el("time", `${new Date(ms).toISOString().slice(0, 19).replace("T", " ")} UTC`) : "–";

export function span(ms) {
  if (ms < 1000) return `${Math.round(ms)} ms`;
  if (ms < 120_000) return `${(ms / 1000).toFixed(1)} s`;
  if (ms < 7_200_000) return `${number(ms / 60_000)} min`;
  return ms < 172_800_000 ? `${number(ms / 3_600_000)} hours` : `${number(ms / 86_400_000)} days`;
}

export function bytes(value) {
  const power = Math.min(4, Math.floor(Math.log2(value || 1) / 10));
  return `${Number((value / 1024 ** power).toPrecision(3))} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}
