// A stand-in for a gateway, so that a million messages from 40,000 phones need no phones. It has only what the desk calls.

import { once } from "node:events";
import http from "node:http";
import { text } from "node:stream/consumers";

const PAGE = 1_000;
const RECIPIENTS_A_PAGE = 10_000;

export async function standIn(contacts) {
  const [bundles, members] = [new Map(), new Map()];
  for (const { name, missions } of contacts) members.set(missions[0], [...(members.get(missions[0]) ?? []), name]);
  let [events, confirmed, wake] = [[], 0, () => {}];
  const hex = (number, length) => number.toString(16).padStart(length, "0");
  // One phone in ten is away.
  const stateOf = (index) => (index % 10 === 9 ? "accepted" : "delivered");

  async function answer(path, query, body) {
    const [, id, rest] = path.match(/^\/v1\/bundles\/(\w+)(.*)/) ?? [];
    if (path === "/v1/device") return { name: "hq", time: Date.now(), failover: false };
    if (path === "/v1/contacts") return { contacts };
    if (path === "/v1/events") {
      const pending = () => events.slice(Math.max(0, query.get("after") - confirmed)).slice(0, PAGE);
      if (!pending().length) await new Promise((resolve) => setTimeout((wake = resolve), 1_000 * query.get("wait")).unref());
      return { events: pending() };
    }
    if (path === "/v1/confirm") {
      [events, confirmed] = [events.slice(body.number - confirmed), body.number];
      return body;
    }
    if (path === "/v1/batches/bundles") {
      return body.bundles.map(({ bundle }) => {
        bundles.set(`f${hex(bundles.size, 31)}`, bundle.to ?? members.get(bundle.mission));
        return { id: `f${hex(bundles.size - 1, 31)}` };
      });
    }
    const names = bundles.get(id);
    if (!rest) return { state: "accepted", states: { accepted: names.length } };
    const [from, end] = [Number(query.get("from")), Number(query.get("from")) + RECIPIENTS_A_PAGE];
    const recipients = names.slice(from, end).map((to, index) => ({ to, state: stateOf(from + index) }));
    return { recipients, next: end < names.length ? end : undefined };
  }

  const server = http.createServer(async (request, response) => {
    const [url, body] = [new URL(request.url, "http://gateway"), await text(request)];
    response.end(JSON.stringify(await answer(url.pathname, url.searchParams, body && JSON.parse(body))));
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  return {
    url: `http://127.0.0.1:${server.address().port}`,
    bundles,
    unconfirmed: () => events.length,
    receive(from, message) {
      const number = confirmed + events.length + 1;
      const payload_base64 = Buffer.from(JSON.stringify({ postern: 1, ...message })).toString("base64");
      events.push({ event: "bundle", number, event_id: hex(number, 64), id: hex(number, 32), from, payload_base64, sent_at: Date.now() });
      wake();
    },
    stop: () => server.close().closeAllConnections(),
  };
}
