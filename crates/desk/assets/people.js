// Whom the desk can reach, and where each was last.

import { el, fill, table } from "./dom.js";
import { reach } from "./history.js";
import { age, desk, get, missions, pager, person, place, searchBox } from "./parts.js";
import { plot } from "./plot.js";
import { t } from "./words.js";

/** A large fleet's positions take over a megabyte. */
const PLOT_MS_A_POINT = 0.1;

/** With `located`, only those who have told a position, the oldest first, under a plot. */
export function people(located) {
  let from = 0;
  let plotted = {};
  const search = searchBox(t("people.search"), () => ((from = 0), desk.refresh()));
  const [list, map] = [el("div.card.flush"), located && plot((name) => desk.show("person", name))];

  async function load() {
    const filter = { mission: desk.mission, search: search.value.trim() };
    const subject = JSON.stringify(filter);
    const isDue = map && (plotted.subject !== subject || performance.now() >= plotted.until);
    const [found, points] = await Promise.all([get("/v1/people", { ...filter, located, from }), isDue && get("/v1/positions", filter)]);
    return () => {
      if (points) {
        map.show(points, plotted.subject !== subject);
        plotted = { subject, until: performance.now() + points.length * PLOT_MS_A_POINT };
      } else if (map) desk.refresh(plotted.until - performance.now());
      const row = (it) => [
        el("span.cell", person(it.name), reach(it)),
        el("span.cell", missions(it.missions)),
        it.position ? el("span.cell", place(it.position)) : "–",
        it.position ? age(it.measured_at) : "–",
        it.heard_at ? age(it.heard_at) : "–",
      ];
      const headings = ["name", "missions", "position", "age", "heard"].map((word) => t(`people.${word}`));
      const empty = t(located && !filter.search ? "positions.empty" : "nothing_found");
      fill(list, table(headings, found.people.map(row), empty), pager(found, from, (to) => ((from = to), desk.refresh())));
    };
  }
  return { node: el("div.people", el("div.tools", search), map && map.node, list), load };
}
