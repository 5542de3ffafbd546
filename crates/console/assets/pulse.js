// The latest overview, and whether it can still be believed. Every page shows its verdict.

import { NO_CONSOLE, overview } from "./api.js";
import { span } from "./dom.js";

const STALE_MS = 3500;

let [latest, answeredAt] = [{ samples: [] }, Date.now()];

export async function takePulse() {
  // From the asking, since an answer may have waited in a frozen console.
  const askedAt = Date.now();
  [latest, answeredAt] = [await overview(), askedAt];
}

/** `doubt` says why `status` may no longer hold. */
export function pulse() {
  const [silence, { status, samples, trouble, age_ms }] = [Date.now() - answeredAt, latest];
  const doubt =
    silence > STALE_MS ? NO_CONSOLE : (trouble ?? (age_ms > STALE_MS && "The authority is slow to answer."));
  const age = status ? ` What is shown is ${span(age_ms + silence)} old.` : "";
  return { status, samples, doubt: doubt && doubt + age };
}
