// The shared history: all of it, one mission's or one person's.

import { el, fill } from "./dom.js";
import { entry } from "./entries.js";
import { age, badge, button, desk, get, keyed, missions, name, place, searchBox, tabs } from "./parts.js";
import { t } from "./words.js";

const KINDS = [null, "reports", "orders", "sos", "files", "check_ins"];

/** A view has a `node`, and a `load` that fetches and returns a function which draws. */
export function history(person = null) {
  let only = null;
  // Where each page that she has gone back through begins.
  const pages = [];
  const startOver = () => ((pages.length = 0), desk.refresh());
  const search = searchBox(t("history.search"), startOver);
  const [about, kinds, list, foot] = [el("div"), el("div.tabs"), el("ol.entries"), el("div.pager")];
  const turn = (change) => () => (change(), desk.refresh(), list.closest("main").scrollTo(0, 0));

  async function load() {
    const filter = { mission: person ? null : desk.mission, person, only, search: search.value.trim(), before: pages.at(-1) };
    const [{ entries, next }, her] = await Promise.all([
      get("/v1/entries", filter),
      person && get("/v1/person", { name: person }).catch(() => ({ name: person, missions: [] })),
    ]);
    return () => {
      const choose = (kind) => ((only = kind), startOver());
      fill(about, her && card(her), pages.length > 0 && el("p.remark.warn", t("history.is_old")));
      fill(kinds, tabs(KINDS.map((kind) => [kind, t(`only.${kind ?? "all"}`)]), only, choose));
      keyed(list, entries, entry);
      fill(
        foot,
        !entries.length && el("p.empty", t(filter.search || only ? "nothing_found" : "history.empty")),
        pages.length > 0 && button("newer", t("history.newer"), turn(() => pages.pop())),
        next && button("older", t("history.older"), turn(() => pages.at(-1) === next || pages.push(next))),
      );
    };
  }
  return { node: el("div.history", about, el("div.tools", search, kinds), list, foot), load };
}

const card = (her) =>
  el(
    "section.card.who",
    el(
      "div.head",
      el("h2", name(her.name)),
      missions(her.missions),
      reach(her),
      her.is_contact && button("primary.write", t("person.write"), () => desk.compose(her.name)),
    ),
    her.heard_at && el("p.position", el("small", t("people.heard")), age(her.heard_at)),
    her.position && el("p.position", el("small", t("people.position")), place(her.position), age(her.measured_at)),
  );

export const reach = ({ is_contact, has_joined }) =>
  !is_contact ? badge("bad", t("person.unreachable")) : !has_joined && badge("warn", t("person.not_joined"));
