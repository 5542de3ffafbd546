// Requests to the console's own server.

const SESSION = "postern-session";
// The server gives a request to the authority up after 15 s.
const PATIENCE_MS = 20_000;
export const NO_CONSOLE =
  "The console is not answering. If `postern console` was started again, open the new link that it printed.";

export class LoggedOut extends Error {}

async function call(path, body, read = (response) => response.json()) {
  const unanswered = () => {
    throw Object.assign(new Error(NO_CONSOLE), { kind: "unavailable" });
  };
  const response = await fetch(path, {
    method: body === undefined ? "GET" : "POST",
    headers: { "Content-Type": "application/json", Authorization: `Bearer ${localStorage.getItem(SESSION)}` },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(PATIENCE_MS),
  }).catch(unanswered);
  if (response.ok) return read(response).catch(unanswered);
  const { message, kind, cause, rows = [] } = await response.json().catch(() => ({ message: response.statusText }));
  if (response.status === 401) throw new LoggedOut(message);
  throw Object.assign(new Error(message), { kind, cause, rows });
}

export async function logIn(token) {
  localStorage.setItem(SESSION, (await call("/api/login", { token })).session);
}

/** The browser forgets the session at once, whether or not the console can be told. */
export function logOut() {
  const told = call("/api/logout", null);
  localStorage.removeItem(SESSION);
  return told;
}

export const overview = () => call("/api/overview");
export const readTargets = (list, missions) => call("/api/targets", { list, missions });
export const exported = (number, part) => call("/api/export", { number, part }, (response) => response.blob());

/** Sends a request of the operator API, and returns what its response holds. */
export const ask = async (request) => Object.values(await call("/api/ask", request))[0];
