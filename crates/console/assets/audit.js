// Who did what, when and why.

import { get } from "./api.js";
import { el, link, time } from "./dom.js";
import { pagedList } from "./list.js";

export function auditPage(page) {
  const list = pagedList(page, {
    placeholder: "Search names, missions and reasons",
    load: (search, paging) => get("audit", { search, ...paging }),
    headings: ["Entry", "When", "Operator", "Action", "Subject", "Revocation", "Reason"],
    cells: (entry) => [
      String(entry.number),
      time(entry.at),
      entry.operator,
      entry.action,
      entry.subject,
      entry.revocation ? link("revocations", entry.revocation) : "–",
      entry.reason || "–",
    ],
  });
  page.root.append(el("div.bar", el("h1", "Audit"), list.search), list.results, list.pager);
}
