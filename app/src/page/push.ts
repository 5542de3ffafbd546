// Web Push. The wake token is the subscription itself, which relays pass to the bridge when mail waits.

import { ask, Refusal } from "./engine";
import { Watched } from "./watched";

/** The bridge's public key, in base64url. Empty if the network has no bridge, or the app's server is out of reach. */
export const pushKey = new Watched("");

fetch("config.json")
  .then((answer) => answer.json())
  .then((config: { pushKey?: string }) => pushKey.set(config.pushKey ?? ""))
  .catch(() => {});

const manager = async () => (await navigator.serviceWorker?.getRegistration())?.pushManager;
const subscription = async () => (await manager())?.getSubscription();

function tokenOf(made: PushSubscription): string {
  const keys = (["p256dh", "auth"] as const).flatMap((name) => [...new Uint8Array(made.getKey(name)!)]);
  const base64 = btoa(String.fromCharCode(...keys) + made.endpoint);
  return base64.replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

export async function subscribe(): Promise<void> {
  if ((await Notification.requestPermission()) !== "granted") throw new Refusal("push_denied");
  const options = { userVisibleOnly: true, applicationServerKey: pushKey.value };
  const made = await (await manager())?.subscribe(options).catch(() => {});
  if (!made) throw new Refusal("push_failed");
  await ask({ wake: { token: tokenOf(made) } });
}

export async function unsubscribe(): Promise<void> {
  await ask({ wake: { token: null } });
  await dropSubscription();
}

/** A browser may have changed or ended it. */
export function renewSubscription(): void {
  subscription()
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
