// Locking, by her hand or when she is idle. Neither keeps an SOS from leaving.

import { draftsKept } from "./drafts";
import { suggest, view } from "./engine";
import { restart } from "./invite";
import { Watched } from "./watched";

const IDLE_CHECK_MS = 2_000;
/** Each is the name of an empty cache, which is on the disk at once. A kill loses the last seconds of `localStorage`. */
const REMINDERS = ["unsent SOS", "failed SOS"] as const;
type Reminder = (typeof REMINDERS)[number] | undefined;

/** It is kept outside her lock, so that a locked app can ask to be opened. */
export const sosReminder = new Watched<Reminder>(undefined);
let noting = (async () => {
  const names = await caches.keys();
  sosReminder.set(REMINDERS.find((it) => names.includes(it)));
})().catch(() => {});

export function lock(): void {
  if (view.value.screen === "home" && view.value.has_unsent_sos) void draftsKept().then(() => suggest({ lock: {} }));
  else restart();
}

/** One clock may stand still while the phone sleeps, and the other can be set back. */
const clocks = () => [Date.now(), performance.now()];
let touchedAt = clocks();
let isOpen = false;

function lockIfIdle(): void {
  const limitMs = view.value.screen === "home" ? view.value.preferences.lock_after_s * 1_000 : 0;
  if (limitMs > 0 && clocks().some((now, index) => now - touchedAt[index]! >= limitMs)) {
    touchedAt = clocks();
    lock();
  }
}

setInterval(lockIfIdle, IDLE_CHECK_MS);
document.addEventListener("visibilitychange", lockIfIdle);
for (const event of ["pointerdown", "keydown", "wheel", "input"]) {
  const note = () => {
    // The first touch after a sleep may come before any timer, and may not be hers.
    lockIfIdle();
    touchedAt = clocks();
  };
  addEventListener(event, note, { capture: true, passive: true });
}

view.watch((shown) => {
  const wasOpen = isOpen;
  isOpen = shown.screen === "home" || (shown.screen === "locked" && shown.sends_sos);
  if (isOpen && !wasOpen) touchedAt = clocks();
  // The engine has closed behind the lock. The keys and the mail leave memory only with the page.
  const hasClosed = wasOpen && !isOpen && shown.screen === "locked";
  if (hasClosed || ["home", "welcome", "revoked"].includes(shown.screen)) remind(reminderOf(shown));
  if (hasClosed) void noting.then(restart);
});

function reminderOf(shown: typeof view.value): Reminder {
  if (shown.screen === "locked") return shown.has_sos_failed ? "failed SOS" : undefined;
  if (shown.screen !== "home") return undefined;
  if (shown.has_unsent_sos) return "unsent SOS";
  return shown.open_sos?.tone === "failed" || shown.open_sos?.tone === "unsure" ? "failed SOS" : undefined;
}

function remind(reminder: Reminder): void {
  noting = noting
    .then(async () => {
      if (reminder === sosReminder.value) return;
      sosReminder.set(reminder);
      await Promise.all(REMINDERS.map((name) => (name === reminder ? caches.open(name) : caches.delete(name))));
    })
    // A full disk costs only the reminder.
    .catch(() => {});
}
