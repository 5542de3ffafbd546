// The page's side of a login. Its token is in this module alone, so the browser stores nothing.

const ANSWER_MS_MAX = 20_000;

/** Fires `ended` when a login ends by anything but `logOut`. */
export const logins = new EventTarget();
/** Has `id`, `name`, `missions` and `endsAt`, or is null. */
export let me = null;
let token, silenceMs, heardAt;

/** Has the server's `code`, or `unreachable` if the call may or may not have had its effect. */
export class Failure extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

/** A call with a body is a POST. `read` turns the answer into the result. */
export async function call(path, body, { read = (answer) => answer.json(), ms = ANSWER_MS_MAX } = {}) {
  const used = token;
  const headers = { "content-type": "application/json", ...(used && { authorization: `Bearer ${used}` }) };
  const request = { method: body ? "POST" : "GET", body: body && JSON.stringify(body), headers };
  let answer, result;
  try {
    answer = await fetch(path, { ...request, cache: "no-store", signal: AbortSignal.timeout(ms) });
    result = await (answer.ok ? read(answer) : answer.json());
  } catch (error) {
    throw new Failure({ code: "unreachable", message: error.message });
  }
  if (answer.status === 401 && used === token) end();
  // An answer that comes after its login has ended must not be drawn.
  if (used !== token) throw new Failure({ code: "unauthorized" });
  if (!answer.ok) throw new Failure(result);
  heardAt = Date.now();
  return result;
}

export const hasProvider = async () => (await call("/v1/login")).provider;

export async function logIn(claim) {
  const { id, name, missions, ...login } = await call("/v1/login", claim);
  [token, silenceMs] = [login.token, login.silence_ms];
  me = { id, name, missions, endsAt: Date.now() + login.life_ms };
}

/** Call it from a click. This page stays, since it could store nothing to find on its return. */
export async function logInThroughProvider() {
  const popup = open("", "login", "popup,width=520,height=700");
  if (!popup) throw new Failure({ code: "popup_blocked" });
  const channel = new BroadcastChannel("login");
  try {
    const { url, state, secret } = await call("/v1/login/provider", {});
    popup.opener = null;
    const returned = new Promise((resolve) => (channel.onmessage = ({ data }) => data.state === state && resolve(data)));
    popup.location = url;
    const { code, error } = await returned;
    if (!code) throw new Failure({ code: "provider_failed", message: error });
    await logIn({ secret, code });
  } finally {
    channel.close();
    popup.close();
  }
}

export function logOut() {
  // If the server does not hear this, the silence ends the login.
  call("/v1/logout", {}).catch(() => {});
  [token, me] = [undefined, null];
}

function end() {
  if (!me) return;
  logOut();
  logins.dispatchEvent(new Event("ended"));
}

// A laptop that wakes, or that is carried out of reach, must not go on showing what it had.
setInterval(() => me && Date.now() > Math.min(me.endsAt, heardAt + silenceMs) && end(), 250);
addEventListener("pagehide", end);
