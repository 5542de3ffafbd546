// Requests to the console's own server.

const SESSION = "postern-session";

export class LoggedOut extends Error {}

async function call(path, body) {
  const response = await fetch(path, {
    method: body === undefined ? "GET" : "POST",
    headers: { "Content-Type": "application/json", Authorization: `Bearer ${localStorage.getItem(SESSION)}` },
    body: JSON.stringify(body),
  }).catch(() => {
    throw new Error("The console is not answering. Is `postern console` still running?");
  });
  const answer = await response.json().catch(() => ({ message: response.statusText }));
  if (response.ok) return answer;
  if (response.status === 401) throw new LoggedOut(answer.message);
  const lines = [answer.message, ...(answer.rows ?? []).slice(0, 10).map((row) => row.message)];
  throw Object.assign(new Error(lines.join("\n")), { kind: answer.kind });
}

export async function logIn(token) {
  localStorage.setItem(SESSION, (await call("/api/login", { token })).session);
}

export async function logOut() {
  await call("/api/logout", null);
  localStorage.removeItem(SESSION);
}

export const overview = () => call("/api/overview");

/** Sends a request of the operator API, and returns what its response holds. */
export const ask = async (request) => Object.values(await call("/api/ask", request))[0];
