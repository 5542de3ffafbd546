// Web Push. The wake token is the subscription itself, which relays pass to the bridge when mail waits.

import { ask, Refusal } from "./engine";
import { Watched } from "./watched";

/** The bridge's public key, in base64url. Empty if the network has no bridge, or the app's server is out of reach. */
export const pushKey = new Watched("");

const configured = fetch("config.json", { cache: "no-cache" })
  .then((answer) => answer.json())
  .then((config: { pushKey?: string }) => pushKey.set(config.pushKey ?? ""))
  .catch(() => {});

const manager = async () => (await navigator.serviceWorker?.getRegistration())?.pushManager;
const subscription = async () => (await manager())?.getSubscription();

const base64url = (bytes: string) => btoa(bytes).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
const bytesOf = (buffer: ArrayBuffer) => String.fromCharCode(...new Uint8Array(buffer));

const tokenOf = (made: PushSubscription) =>
  base64url(bytesOf(made.getKey("p256dh")!) + bytesOf(made.getKey("auth")!) + made.endpoint);

/** Push services refuse the bridge's pushes for a subscription that was made under another key. */
function isOutdated(made: PushSubscription): boolean {
  const key = made.options?.applicationServerKey;
  return !!key && !!pushKey.value && base64url(bytesOf(key)) !== pushKey.value.replaceAll("=", "");
}

/** In the place of an outdated one. Gives nothing if the browser refuses. */
async function makeSubscription(): Promise<PushSubscription | void> {
  const current = await subscription();
  if (current && isOutdated(current)) await current.unsubscribe();
  const options = { userVisibleOnly: true, applicationServerKey: pushKey.value };
  return (await manager())?.subscribe(options).catch(() => {});
}

export async function subscribe(): Promise<void> {
  if ((await Notification.requestPermission()) !== "granted") throw new Refusal("push_denied");
  const made = await makeSubscription();
  if (!made) throw new Refusal("push_failed");
  await ask({ wake: { token: tokenOf(made) } });
}

export async function unsubscribe(): Promise<void> {
  await ask({ wake: { token: null } });
  await dropSubscription();
}

/** A browser may have changed or ended it, and the bridge may have a new key. Without one, notifications show as off. */
export function renewSubscription(): void {
  configured
    .then(subscription)
    .then((current) => (current && isOutdated(current) ? makeSubscription() : current))
    .then((current) => ask({ wake: { token: current ? tokenOf(current) : null } }))
    .catch(console.error);
}

export async function dropSubscription(): Promise<void> {
  await subscription()
    .then((current) => current?.unsubscribe())
    .catch(console.error);
}

/** For mail that the app has fetched in the background, since that brings no push. */
export function announce(): void {
  navigator.serviceWorker.controller?.postMessage("notify");
}
