// One order, with who has it, who has acknowledged it, and why the others have not.

import { el, fill, table } from "./dom.js";
import { STANDINGS, order as card, standing } from "./entries.js";
import { act, age, button, confirm, counted, desk, get, newKey, now, pager, person, searchBox, tabs } from "./parts.js";
import { moment, t } from "./words.js";

function why({ state, acknowledged_at, has_joined }, asksAck) {
  if (acknowledged_at) return t("state.acknowledged", { time: moment(acknowledged_at) });
  if (state === "queued" && !has_joined) return t("state.not_joined");
  return t(state === "delivered" && asksAck ? "state.unacknowledged" : `state.${state}`);
}

export function order(number) {
  let [only, from, key] = [null, 0, newKey()];
  const search = searchBox(t("people.search"), () => ((from = 0), desk.refresh()));
  const [head, kinds, list] = [el("div"), el("div.tabs"), el("div.card.flush.recipients")];

  async function sendAgain({ entry, outstanding }) {
    const question = t(entry.expires_at < now() ? "order.again_expired" : "order.again_question", { count: outstanding });
    if ((await confirm(question, t("order.again_yes"))) && (await act(`/v1/orders/${number}/again`, { key }))) key = newKey();
  }

  async function takeBack() {
    if (await confirm(t("order.take_back_question"), t("order.take_back"))) await act(`/v1/orders/${number}/take-back`);
  }

  async function load() {
    const found = await get(`/v1/orders/${number}`, { only, from, search: search.value.trim() });
    const { entry, people, outstanding, may_take_back } = found;
    return () => {
      const actions = !entry.taken_back && [
        outstanding > 0 && button("again", t("order.again", { count: outstanding }), () => sendAgain(found)),
        may_take_back && button("danger.take-back", t("order.take_back"), takeBack),
      ];
      fill(head, card(entry, actions));
      const present = STANDINGS.filter((kind) => entry.tally[kind] || kind === only).toReversed();
      const options = present.map((kind) => [kind, counted(standing(kind, entry.asks_ack), entry.tally[kind] ?? 0)]);
      fill(kinds, tabs([[null, t("only.all")], ...options], only, (kind) => (([only, from] = [kind, 0]), desk.refresh())));
      const row = (it) => [
        person(it.name),
        el(`span.standing.${it.standing}`, why(it, entry.asks_ack)),
        it.heard_at ? age(it.heard_at) : "–",
      ];
      const headings = [t("people.name"), t("order.state"), t("people.heard")];
      fill(list, table(headings, people.map(row), t("nothing_found")), pager(found, from, (to) => ((from = to), desk.refresh())));
    };
  }
  const back = button("link.back", t("order.back"), () => desk.show("history"));
  return { node: el("div.detail", back, head, el("div.tools", search, kinds), list), load };
}
