// Requests to the admin API, which the console's own server offers.

const LOGIN = "/console/login";
const SESSION = "postern-session";
// The server gives a request to the authority up after 15 s.
const PATIENCE_MS = 20_000;
export const NO_CONSOLE =
  "The console is not answering. If `postern console` was started again, open the new link that it printed.";

export class LoggedOut extends Error {}

async function call(path, body, { key, read = (response) => response.json() } = {}) {
  const unanswered = () => {
    throw Object.assign(new Error(NO_CONSOLE), { kind: "unavailable" });
  };
  const response = await fetch(path, {
    method: body === undefined ? "GET" : "POST",
    headers: {
      "Content-Type": "application/json",
      Authorization: `Bearer ${localStorage.getItem(SESSION)}`,
      ...(key && { "Idempotency-Key": key }),
    },
    body: JSON.stringify(body),
    signal: AbortSignal.timeout(PATIENCE_MS),
  }).catch(unanswered);
  if (response.ok) return read(response).catch(unanswered);
  const { message, code, cause, revocation, rows = [] } = await response.json().catch(() => ({ message: response.statusText }));
  if (response.status === 401) throw new LoggedOut(path === LOGIN ? message : "log in with a link from `postern console`");
  throw Object.assign(new Error(message), { kind: code, cause, revocation, rows });
}

export async function logIn(token) {
  localStorage.setItem(SESSION, (await call(LOGIN, { token })).token);
}

/** The browser forgets the session at once, whether or not the console can be told. */
export function logOut() {
  const told = call("/console/logout", null);
  localStorage.removeItem(SESSION);
  return told;
}

export const isLoggedIn = () => localStorage.getItem(SESSION) !== null;

export const overview = () => call("/console/overview");

/** A name within a path. */
export const part = encodeURIComponent;
const address = (path, query = {}) =>
  `/v1/${path}?${new URLSearchParams(Object.entries(query).filter(([, value]) => (value ?? null) !== null))}`;

export const get = (path, query) => call(address(path, query));
export const getFile = (path) => call(address(path), undefined, { read: (response) => response.blob() });
/** A repeat with the same `key` is done once. */
export const post = (path, body, { key, ...query } = {}) => call(address(path, query), body, { key });

/** For a page that shows a revocation while it is pending too. */
export function unlessPending(error) {
  if (error.kind !== "pending") throw error;
  return error.revocation;
}
