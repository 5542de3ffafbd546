// Making a mission, and setting its rule.

import { get, part } from "./api.js";
import { openDialog } from "./dialog.js";
import { choice, count, el, route, time } from "./dom.js";
import { edgeEffects } from "./members.js";

export const TALK = { none: "by grants only", leads: "leads and members", all: "everyone", announce: "leads only" };
const RULES = {
  leads: "Leads to and from every member",
  announce: "Leads to every member, and not back",
  all: "Every member to every other",
  none: "Nobody, except by explicit grants",
};

function explain(hit) {
  const [{ name, talk, members, until, devices, leads }] = hit.missions;
  return [
    el("strong", "In ", el("bdi", name), `, who may talk: ${TALK[talk]}.`),
    el("p", `It has ${count(devices, "device")}${members === "named" ? "" : ` (${members})`}, and `, until ? ["ends at ", time(until)] : "has no end", "."),
    leads === 0 && ["leads", "announce"].includes(talk) && el("p.error", "It has no lead yet, so this rule lets nobody write."),
    edgeEffects(hit),
  ];
}

/** Setting the rule of a name that is taken would change a mission that the operator has not looked at. */
async function checkIsNew(name) {
  const known = await get(`missions/${part(name)}`).catch((error) => (error.kind === "not_found" ? null : Promise.reject(error)));
  if (known) throw new Error(`there is a mission ${known.name} already; its page sets its rule`);
}

/** Without a `mission`, the dialog makes one. */
function setRule(mission) {
  const name = el("input", { name: "mission", required: true, autocomplete: "off", spellcheck: false });
  const talk = choice("talk", RULES, mission?.talk ?? "leads");
  const members = el("input", { name: "members", value: mission?.members ?? "named", required: true, spellcheck: false });
  const until = el("input", { name: "until", type: "datetime-local", step: "any", valueAsNumber: mission?.until ?? NaN });
  const named = () => mission?.name ?? name.value.trim();
  // What the operator has not touched is not sent, so that it keeps its author and any suspension.
  const request = () => {
    const [end, fill] = [until.value ? until.valueAsNumber : null, members.value.trim()];
    const isRefilled = fill !== (mission?.members ?? "named");
    return {
      missions: [named()],
      ...((talk.value !== mission?.talk || isRefilled) && { talk: talk.value }),
      ...(isRefilled && { members: fill }),
      ...(end !== (mission?.until ?? null) && (end === null ? { open_ended: true } : { until: end })),
    };
  };
  openDialog({
    action: mission ? "set" : "make",
    title: mission ? ["The rule of ", el("bdi", mission.name)] : "Make a mission",
    consequence: "The authority makes and renews the grants that the rule permits. Mail on an edge that ends is held, and not destroyed.",
    fields: [
      !mission && el("label", "Name", name),
      el("label", "Who may write to whom", talk),
      el("label", "Whom it takes in by itself: named for nobody, all, or zone:NAME", members),
      el("label", "Its end in UTC, if any", until),
    ],
    read: () => ["rules", request()],
    vet: () => mission ?? checkIsNew(named()),
    explain,
    bind: ({ ended }) => ({ max_ended: ended }),
    cutsOff: () => Boolean(mission) && (![undefined, "all"].includes(request().talk) || "until" in request()),
    destination: () => route("missions", named()),
  });
}

export const ruleButton = (mission) =>
  el("button.rule.for-admins", { onclick: () => setRule(mission) }, mission ? "Rule…" : "Make a mission…");
