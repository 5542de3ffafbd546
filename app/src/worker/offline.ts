// The service worker. It keeps one whole release of the app, so that it starts with no network, and shows pushes.

import { chooseLanguage, translator } from "../texts";

declare const self: ServiceWorkerGlobalScope;
/** The build fills them in: each file's hash, and one for them all. */
declare const FILES: Record<string, string>;
declare const RELEASE: string;

const PREFIX = `postern ${self.registration.scope} `;
const CACHE = PREFIX + RELEASE;

/** A release that is half uploaded, or a captive portal's page, fails here, and the one before goes on. */
async function install(): Promise<void> {
  const requests = Object.entries(FILES).map(
    ([name, integrity]) => new Request(name, { integrity, cache: "no-cache" }),
  );
  await (await caches.open(CACHE)).addAll(requests);
}

async function activate(): Promise<void> {
  const others = (await caches.keys()).filter((name) => name.startsWith(PREFIX) && name !== CACHE);
  // A later release may be filling its own.
  if (!self.registration.installing && !self.registration.waiting) {
    await Promise.all(others.map((name) => caches.delete(name)));
  }
  await self.clients.claim();
}

async function serve(request: Request): Promise<Response> {
  // The page has two addresses, and is kept under its folder's.
  const url = new URL(request.url);
  url.pathname = url.pathname.replace(/\/index\.html$/, "/");
  const kept = await caches.match(url, { cacheName: CACHE, ignoreSearch: true, ignoreVary: true });
  return kept ?? fetch(request);
}

/** A push says only that mail waits, and the keys to fetch that are locked away. */
function notify(): Promise<void> {
  const lang = chooseLanguage(navigator.languages);
  const options = { body: translator(lang)("push.body"), lang, icon: "icon-192.png", tag: "mail", renotify: true };
  return self.registration.showNotification("Postern", options);
}

async function show(): Promise<void> {
  const [open] = await self.clients.matchAll({ type: "window" });
  await (open?.focus() ?? self.clients.openWindow("./"));
}

self.oninstall = (event) => event.waitUntil(install());
self.onactivate = (event) => event.waitUntil(activate());
self.onmessage = (event) => event.waitUntil(event.data === "notify" ? notify() : self.skipWaiting());
self.onpush = (event) => event.waitUntil(notify());
self.onfetch = (event) => {
  if (event.request.url.startsWith(self.registration.scope)) event.respondWith(serve(event.request));
};
self.onnotificationclick = (event) => {
  event.notification.close();
  event.waitUntil(show());
};
