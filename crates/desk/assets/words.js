// The page's words, numbers and times, in the officer's language.

import { el } from "./dom.js";

const CODES = ["en", "fr", "ar"];
const load = async (code) => [code, await (await fetch(`/texts/${code}.json`)).json()];
const texts = new Map(await Promise.all(CODES.map(load)));

let language, formats;
choose(navigator.languages.map((tag) => tag.split("-")[0]).find((code) => texts.has(code)) ?? "en");

function choose(code) {
  language = code;
  Object.assign(document.documentElement, { lang: code, dir: texts.get(code)["language.direction"] });
  const moment = { day: "numeric", month: "short", hour: "2-digit", minute: "2-digit", hourCycle: "h23" };
  formats = {
    number: new Intl.NumberFormat(code),
    moment: new Intl.DateTimeFormat(code, moment),
    exact: new Intl.DateTimeFormat(code, { dateStyle: "full", timeStyle: "long" }),
    clock: new Intl.DateTimeFormat(code, { hour: "2-digit", minute: "2-digit", hourCycle: "h23", timeZoneName: "short" }),
    relative: new Intl.RelativeTimeFormat(code, { numeric: "auto" }),
  };
}

export function languagePicker(changed) {
  const options = CODES.map((code) => el("option", { value: code, selected: code === language }, texts.get(code)["language.name"]));
  const onchange = ({ target }) => (choose(target.value), changed());
  return el("select.language", { ariaLabel: t("language.label"), onchange }, options);
}

/** Shows the characters that would reorder the text around them, as in a file that calls itself a picture. */
export const inert = (text) => text.replace(/[\p{Bidi_Control}\p{Cc}\u2028\u2029]/gu, "\ufffd");

export const has = (key) => Object.hasOwn(texts.get(language), key);

/** Each value keeps its own direction. */
export const t = (key, values) =>
  texts.get(language)[key].replace(/\{(\w+)\}/g, (_, name) => {
    const value = values[name];
    return typeof value === "number" ? number(value) : `\u2068${inert(value)}\u2069`;
  });

export const number = (value) => formats.number.format(value);
export const moment = (ms) => formats.moment.format(ms);
export const clock = (ms) => formats.clock.format(ms);
export const time = (ms) => el("time", { title: formats.exact.format(ms) }, moment(ms));
export const amount = (value, unit) =>
  value.toLocaleString(language, { style: "unit", unit, unitDisplay: unit.endsWith("meter") ? "short" : "long", maximumSignificantDigits: 3 });

export function ago(ms, now) {
  const minutes = Math.floor(Math.max(0, now - ms) / 60_000);
  if (minutes < 1) return formats.relative.format(0, "second");
  if (minutes < 120) return formats.relative.format(-minutes, "minute");
  if (minutes < 48 * 60) return formats.relative.format(-Math.floor(minutes / 60), "hour");
  return formats.relative.format(-Math.floor(minutes / 1440), "day");
}

export function size(bytes) {
  const [scale, unit] = bytes < 1e6 ? [1e3, "kilobyte"] : [1e6, "megabyte"];
  return (bytes / scale).toLocaleString(language, { style: "unit", unit, maximumSignificantDigits: 2 });
}

export const failure = ({ code, message }) =>
  has(`error.${code}`) ? t(`error.${code}`, { message: message ?? "" }) : t("error.other", { message: message ?? code });
