// What relays say about a device: when it was last seen, and what waits for it.

import { waiting } from "./dialog.js";
import { card, count, el, link, sentence, table, tile, time } from "./dom.js";

export function lastSeen({ contact: { is_connected, last_seen_at, known_since } }) {
  if (is_connected) return tile("Last seen", "Connected now", "");
  if (!last_seen_at) return tile("Last seen", "Never", "");
  const restart = known_since > last_seen_at && ["or until ", time(known_since), ", when a custodian started and forgot whom it had seen"];
  return tile("Last seen", time(last_seen_at), known_since === null ? "or later: a custodian has not answered" : restart);
}

const why = ({ obstacles }) => (obstacles.length ? obstacles.map(({ message }) => el("div", sentence(message))) : "It is being collected.");

export const waitingCard = (mailbox) =>
  card(
    [
      `Waiting for it: ${waiting(mailbox.waiting)}`,
      mailbox.senders.length < mailbox.sender_count && el("small", `the first ${mailbox.senders.length} of ${count(mailbox.sender_count, "sender")}`),
    ],
    table(
      ["From", "Waiting", "Why"],
      mailbox.senders.map((edge) => [link("devices", edge.from), waiting(edge), why(edge)]),
      mailbox.waiting.uncounted_edges > 0 ? "Nothing is known to wait." : "Nothing waits.",
    ),
  );
