// Texts, names and times in the user's language.

import { chooseLanguage, isKey, translator, type Key } from "../texts";
import { Watched } from "./watched";

function wordsFor(tag: string) {
  // With her region, if the browser names one, for its way of writing times.
  const locale = navigator.languages.find((it) => it.startsWith(`${tag}-`) && /^[a-z0-9-]+$/i.test(it)) ?? tag;
  return {
    translate: translator(tag),
    list: new Intl.ListFormat(locale),
    clock: new Intl.DateTimeFormat(locale, { timeStyle: "short" }),
    shortDate: new Intl.DateTimeFormat(locale, { month: "short", day: "numeric" }),
    dateAndTime: new Intl.DateTimeFormat(locale, { dateStyle: "medium", timeStyle: "short" }),
    longDate: new Intl.DateTimeFormat(locale, { dateStyle: "full" }),
  };
}

/** It changes in place, since a reload would lock the app and lose the files of her drafts. */
export const language = new Watched(chooseLanguage([localStorage.getItem("language"), ...navigator.languages]));
let words = wordsFor(language.value);

export const t: typeof words.translate = (key, values) => words.translate(key, values);

export function setLanguage(tag: string): void {
  words = wordsFor(tag);
  language.set(tag);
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

/** Takes the first names, and how many more there are. */
export function listed(names: string[], more = 0): string {
  return words.list.format([...names.map(isolated), ...(more > 0 ? [t("list.others", { count: more })] : [])]);
}

export const isSameDay = (one: number, other: number) =>
  new Date(one).toDateString() === new Date(other).toDateString();

/** A sender can claim any time, also one that no calendar has. */
const formatted = (format: Intl.DateTimeFormat, at: number) =>
  at > 0 && new Date(at).getTime() ? format.format(at) : "";

export const timeOf = (at: number) => formatted(words.clock, at);
export const dayOf = (at: number) => (isSameDay(at, Date.now()) ? t("chat.today") : formatted(words.longDate, at));
export const dateAndTimeOf = (at: number) => formatted(words.dateAndTime, at);
export const timeOrDateOf = (at: number) => formatted(isSameDay(at, Date.now()) ? words.clock : words.shortDate, at);

export function spanOf(seconds: number): string {
  const [unit, count] = seconds < 86_400 ? ["minute", seconds / 60] : ["day", seconds / 86_400];
  return count.toLocaleString(language.value, { style: "unit", unit, unitDisplay: "long" });
}

export function sizeOf(bytes: number): string {
  const [unit, size] = bytes < 1e6 ? ["kilobyte", Math.ceil(bytes / 1e3)] : ["megabyte", bytes / 1e6];
  return size.toLocaleString(language.value, { style: "unit", unit, maximumFractionDigits: 1 });
}
