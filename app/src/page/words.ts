// Texts, names and times in the user's language.

import { chooseLanguage, isKey, translator, type Key } from "../texts";

export const language = chooseLanguage([localStorage.getItem("language"), ...navigator.languages]);
/** With her region, if the browser names one, for its way of writing times. */
const locale =
  navigator.languages.find((tag) => tag.startsWith(`${language}-`) && /^[a-z0-9-]+$/i.test(tag)) ?? language;
export const t = translator(language);

export function setLanguage(tag: string): void {
  localStorage.setItem("language", tag);
}

/** For a code from the engine. */
export function tell(group: "link" | "state" | "notice" | "refusal" | "file", code: string, values = {}): string {
  const [key, other]: [string, Key] = [`${group}.${code}`, `${group}.other`];
  return t(isKey(key) ? key : other, values);
}

/** Keeps a name in another script from reordering the sentence around it. */
export const isolated = (name: string) => `\u2068${name || t("chat.unknown_sender")}\u2069`;

/** Without the marks by which `a\u202egpj.exe` would read as a photo's name. */
export const plainName = (name: string) => name.replace(/\p{Bidi_Control}/gu, "");

const list = new Intl.ListFormat(locale);
export const listed = (names: string[]) => list.format(names.map(isolated));

const clock = new Intl.DateTimeFormat(locale, { timeStyle: "short" });
const shortDate = new Intl.DateTimeFormat(locale, { month: "short", day: "numeric" });
const dateAndTime = new Intl.DateTimeFormat(locale, { dateStyle: "medium", timeStyle: "short" });
const longDate = new Intl.DateTimeFormat(locale, { dateStyle: "full" });

export const isSameDay = (one: number, other: number) =>
  new Date(one).toDateString() === new Date(other).toDateString();

/** A sender can claim any time, also one that no calendar has. */
const formatted = (format: Intl.DateTimeFormat, at: number) =>
  at > 0 && new Date(at).getTime() ? format.format(at) : "";

export const timeOf = (at: number) => formatted(clock, at);
export const dayOf = (at: number) => (isSameDay(at, Date.now()) ? t("chat.today") : formatted(longDate, at));
export const dateAndTimeOf = (at: number) => formatted(dateAndTime, at);
export const timeOrDateOf = (at: number) => formatted(isSameDay(at, Date.now()) ? clock : shortDate, at);

export function sizeOf(bytes: number): string {
  const [unit, size] = bytes < 1e6 ? ["kilobyte", Math.ceil(bytes / 1e3)] : ["megabyte", bytes / 1e6];
  return size.toLocaleString(language, { style: "unit", unit, maximumFractionDigits: 1 });
}
