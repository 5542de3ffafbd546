// What keeps the app and its data on the phone: the service worker, installing, and lasting storage.

import { restart } from "./invite";
import { Watched } from "./watched";

const UPDATE_CHECK_MS = 3_600_000;
const COOKIE_SECONDS = 400 * 24 * 3600;

/** A new release that is all here. It takes over when the user says so, or at the next start. */
export const update = new Watched<ServiceWorker | null>(null);
export const cannotStartOffline = new Watched(false);
export const mayBeEvicted = new Watched(false);
export const installOffer = new Watched<{ prompt(): Promise<unknown> } | null>(null);

/** It may be called again, and then looks for a new release. */
async function register(): Promise<void> {
  const registration = await navigator.serviceWorker.register("offline.js");
  const review = () => {
    const { installing, waiting, active } = registration;
    if (installing) installing.onstatechange = review;
    update.set(active && waiting);
    cannotStartOffline.set(!(installing ?? waiting ?? active));
  };
  registration.onupdatefound = review;
  review();
  if (registration.active) await registration.update();
}

export function keepForOffline(): void {
  const attempt = () => void register().catch(() => cannotStartOffline.set(!navigator.serviceWorker?.controller));
  attempt();
  setInterval(attempt, UPDATE_CHECK_MS);
  addEventListener("online", attempt);
}

export function takeUpdate(): void {
  navigator.serviceWorker.oncontrollerchange = restart;
  update.value?.postMessage("take over");
}

export async function askForLastingStorage(): Promise<void> {
  mayBeEvicted.set(!(await navigator.storage.persist()));
}

/** What last became of the store. It is a cookie, since that outlasts an eviction of everything else. */
export const fate = {
  get: () => /(?:^|; )postern=(\w+)/.exec(document.cookie)?.[1],
  set(word: "joined" | "revoked" | "") {
    document.cookie = `postern=${word}; Secure; SameSite=Strict; Max-Age=${word ? COOKIE_SECONDS : 0}`;
  },
};

addEventListener("beforeinstallprompt", (offer) => installOffer.set(offer as Event & { prompt(): Promise<unknown> }));
addEventListener("appinstalled", () => {
  installOffer.set(null);
  void askForLastingStorage();
});
