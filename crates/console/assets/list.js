// A list that is searched and fetched a page at a time.

import { el, fill, number, table } from "./dom.js";

const PAGE_ROWS = 50;

/** `load(search, paging)` returns one page. It is first called `after` that promise. */
export function pagedList(page, { placeholder, load, headings, cells, empty, pause = 2000, after }) {
  const [results, position] = [el("div.card.flush"), el("span", { role: "status" })];
  let [offset, total, latest] = [0, 0, 0];
  const show = async () => {
    const [turn, wanted] = [++latest, search.value.trim()];
    const found = await load(wanted || null, { offset, limit: PAGE_ROWS });
    // An answer to an earlier keystroke may come last.
    if (turn !== latest) return;
    total = found.total;
    if (offset > 0 && offset >= total) return go(0);
    fill(results, table(headings, found.items.map(cells), wanted ? "Nothing matches." : empty));
    fill(position, total > 0 && `${number(offset + 1)}–${number(offset + found.items.length)} of ${number(total)}`);
    // A button that is really disabled would drop the focus.
    [previous.ariaDisabled, next.ariaDisabled, pager.hidden] = [offset === 0, found.next === null, !total];
  };
  const go = (to) => {
    offset = to;
    return page.attempt(refresh);
  };
  const search = el("input", {
    type: "search",
    placeholder,
    ariaLabel: placeholder,
    // Back then finds the search as it was left.
    value: history.state?.search ?? "",
    oninput() {
      history.replaceState({ search: search.value }, "");
      go(0);
    },
    onkeydown({ key }) {
      if (key === "Enter") go(0).then(() => results.querySelector("a")?.focus());
    },
  });
  const previous = el("button", { onclick: () => offset > 0 && go(offset - PAGE_ROWS) }, "Previous");
  const next = el("button", { onclick: () => offset + PAGE_ROWS < total && go(offset + PAGE_ROWS) }, "Next");
  const pager = el("div.pager", { hidden: true }, position, previous, next);
  const { promise: drawn, resolve } = Promise.withResolvers();
  const refresh = () => show().finally(resolve);
  Promise.resolve(after).then(() => page.every(pause, refresh));
  return { search, results, pager, drawn, restart: () => go(0) };
}
