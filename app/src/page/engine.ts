// The page's side of the worker. One tab has it at a time.

import type { Bytes, FromWorker, Request, ToWorker, View } from "../protocol";
import { Watched } from "./watched";

/** The build fills it in. */
declare const WORKER_FILE: string;

export const view = new Watched<View | { screen: "starting" | "other_tab" }>({ screen: "starting" });

/** Its message is the code of a text. */
export class Refusal extends Error {}

export const refusalOf = (error: unknown) => (error instanceof Refusal ? error.message : "other");

const answers = new Map<number, (refusal: string | null, bytes: Bytes) => void>();
let worker: Worker | undefined;
let asked = 0;

export function ask(request: Request, bytes: Bytes = new Uint8Array()): Promise<Bytes> {
  return new Promise((resolve, reject) => {
    if (!worker) return reject(new Refusal("locked"));
    answers.set(++asked, (refusal, answer) => (refusal ? reject(new Refusal(refusal)) : resolve(answer)));
    worker.postMessage({ id: asked, request, bytes } satisfies ToWorker, [bytes.buffer]);
  });
}

/** For a request whose failure shows in the view, or does not matter. */
export function suggest(request: Request): void {
  ask(request).catch(() => {});
}

/** The keys and the mail leave memory with the worker. */
function stop(): void {
  worker?.terminate();
  worker = undefined;
  answers.forEach((answer) => answer("locked", new Uint8Array()));
  answers.clear();
}

function hear({ data }: MessageEvent<FromWorker>): void {
  if ("view" in data) {
    if (data.view.screen === "revoked") stop();
    return view.set(data.view);
  }
  answers.get(data.id)?.(data.refusal, data.bytes);
  answers.delete(data.id);
}

export function start(takesOver: boolean): void {
  if (!(
    isSecureContext &&
    "locks" in navigator &&
    "storage" in navigator &&
    "getDirectory" in navigator.storage &&
    // Only as a sign of age: the app is tested in no browser that lacks it.
    "DecompressionStream" in window
  )) {
    return view.set({ screen: "failed", why: "unsupported" });
  }
  view.set({ screen: "starting" });
  const held = navigator.locks.request("postern", takesOver ? { steal: true } : { ifAvailable: true }, async (lock) => {
    if (!lock) return;
    worker = new Worker(WORKER_FILE);
    worker.onmessage = hear;
    worker.onerror = () => view.set({ screen: "failed", why: "failed" });
    await new Promise(() => {});
  });
  const giveWay = () => {
    stop();
    view.set({ screen: "other_tab" });
  };
  held.then(giveWay, giveWay);
}

for (const change of ["online", "offline"]) addEventListener(change, () => suggest({ redial: {} }));
// A link may have died unnoticed in the background, and she must not read "up to date" from before that.
document.addEventListener("visibilitychange", () => document.hidden || suggest({ redial: {} }));
