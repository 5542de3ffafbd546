// Searching for devices, and the page of each.

import { get, part } from "./api.js";
import { badge, card, count, el, fill, link, pendingNote, route, table, tile, time, words } from "./dom.js";
import { addButton, inviteButtons } from "./invites.js";
import { pagedList } from "./list.js";
import { lastSeen, waitingCard } from "./mailbox.js";
import { placeButtons } from "./members.js";
import { restrictButtons } from "./restrict.js";

const STATES = ["active", "invited", "invite_expired", "suspension_pending", "suspended", "revocation_pending", "revoked"];
const ACTIONS = { revoked: [], revocation_pending: [], suspended: ["resume", "revoke"], suspension_pending: ["resume", "revoke"] };

function memberships({ missions }) {
  const one = ({ mission, leads, suspended, pending, is_leaving }, index) => [
    index > 0 && ", ",
    link("missions", mission),
    leads && " (lead)",
    suspended && " (membership suspended)",
    pending && ` (${is_leaving ? "leaving" : "suspension"} pending)`,
  ];
  return missions.length ? el("span", missions.map(one)) : "–";
}

export function devicesPage(page) {
  const list = deviceList(page, null);
  page.root.append(el("div.bar", el("h1", "Devices"), list.search, list.state, addButton()), list.results, list.pager);
  list.search.focus();
}

export function deviceList(page, mission) {
  const options = STATES.map((value) => el("option", { value }, words(value)));
  const state = el(
    "select",
    { ariaLabel: "State", onchange: () => list.restart() },
    el("option", { value: "" }, "any state"),
    options,
  );
  const list = pagedList(page, {
    placeholder: "Search names and missions",
    load: (search, paging) => get("devices", { search, mission, state: state.value || null, ...paging }),
    headings: ["Device", "Missions", "Zone", "State", "Issued by", "Joined"],
    cells: (device) => [
      link("devices", device.name),
      memberships(device),
      device.zone || "–",
      [badge(device.state), device.pending && !device.state.endsWith("pending") && [" ", badge("pending")]],
      device.issued_by,
      time(device.joined_at),
    ],
  });
  return { ...list, state };
}

/** Links carry a device's own name. If a roster calls someone else so too, the authority wants the id. */
export async function findDevice(name) {
  try {
    return { ...(await get(`devices/${part(name)}`)), asked: name };
  } catch (error) {
    const { items } = await get("devices", { search: name });
    const id = items.find((device) => device.name === name)?.id;
    if (!id) throw error;
    return { ...(await get(`devices/${id}`)), asked: id };
  }
}

export function devicePage(page, name) {
  page.every(2000, async () => {
    const { device, custodians, grants, grant_count, earlier_revocations, mailbox, asked } = await findDevice(name);
    const actions = ACTIONS[device.state] ?? ["suspend", "revoke"];
    const end = (other) => (other === device.name ? other : link("devices", other));
    const rows = grants.map((grant) => [
      end(grant.from),
      end(grant.to),
      badge(grant.state),
      time(grant.expires_at),
      grant.by_rule ? `${grant.issued_by} (rule)` : grant.issued_by,
    ]);
    fill(
      page.root,
      el(
        "div.bar",
        el("h1", el("bdi", device.name), badge(device.state), device.is_server && badge("server")),
        el("a", { href: route("quarantine", asked) }, "Its quarantine"),
        inviteButtons(device, asked),
        placeButtons(device),
        // By its id, since two people can have one name, and the name may have a new phone by the time of the click.
        restrictButtons(actions, { devices: [device.id] }, `device ${device.name}`),
      ),
      pendingNote(device.pending),
      el(
        "section.tiles.plain",
        tile(
          "Missions",
          memberships(device),
          device.zone ? `nearest to ${device.zone}` : "no zone given",
        ),
        tile("Joined", time(device.joined_at), ["invited by ", el("bdi", device.issued_by)]),
        mailbox && lastSeen(mailbox),
        tile("Mailbox", `Partition ${device.partition}`, custodians.join(", ")),
        tile(
          device.state.startsWith("suspen") ? "Suspension" : "Revocation",
          device.revocation ? link("revocations", device.revocation) : "None",
          `id ${device.id}`,
        ),
        earlier_revocations.length > 0 &&
          tile(
            "Earlier phones",
            earlier_revocations.map((number, index) => [index > 0 && ", ", link("revocations", number)]),
            "their revocations, with the reports",
          ),
      ),
      mailbox && waitingCard(mailbox),
      card(
        [count(grant_count, "grant"), grants.length < grant_count && el("small", `the first ${grants.length}`)],
        table(["From", "To", "State", "Ends", "Issued by"], rows),
      ),
    );
  });
}
