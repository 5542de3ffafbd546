import type english from "../texts/en.json";

export type Key = keyof typeof english;
type Values = Record<string, string | number>;

/** The build fills it in from `texts/`, and checks that each language has every text. */
declare const TEXTS: Record<string, Record<Key, string>>;

export const LANGUAGES = Object.keys(TEXTS);

export function chooseLanguage(wishes: readonly (string | null)[]): string {
  const tags = wishes.flatMap((tag) => (tag ? [tag, tag.replace(/-.*/, "")] : []));
  return tags.find((tag) => LANGUAGES.includes(tag)) ?? "en";
}

export function isKey(key: string): key is Key {
  return key in TEXTS.en!;
}

export function translator(language: string): (key: Key, values?: Values) => string {
  const spell = (value?: string | number) =>
    typeof value === "number" ? value.toLocaleString(language) : (value ?? "");
  return (key, values) => TEXTS[language]![key].replace(/\{(\w+)\}/g, (_, name: string) => spell(values?.[name]));
}
