import { useState } from "preact/hooks";
import type { Fate } from "../protocol";
import { Icon } from "./parts";
import { listed, t, tell } from "./words";

const NAMES_UNFOLDED_MAX = 4;
const NAMES_LISTED_MAX = 12;

/** For an order to several. Its fates say why, and one whose files are late can be in two of those. */
export function Unanswered({ fates }: { fates: Fate[] }) {
  const answered = new Set(fates.find(({ tone }) => tone === "acknowledged")?.names);
  const names = fates.flatMap((fate) => fate.names).filter((name) => !answered.has(name));
  if (names.length === 0) return <p class="flag answered">{t("ack.all")}</p>;
  const whom = listed(names.slice(0, NAMES_LISTED_MAX), names.length - NAMES_LISTED_MAX);
  return (
    <p class="flag unanswered">{t("ack.missing", { count: names.length, all: names.length + answered.size, whom })}</p>
  );
}

export function FateView({ fate: { tone, state, names }, namesThem }: { fate: Fate; namesThem: boolean }) {
  const [isUnfolded, setUnfolded] = useState(false);
  const words = tell("state", state);
  return namesThem && names.length > NAMES_UNFOLDED_MAX ? (
    <details class={`fate tone-${tone}`} onToggle={(event) => setUnfolded(event.currentTarget.open)}>
      <summary>{t("state.of", { state: words, whom: names.length })}</summary>
      {isUnfolded && listed(names)}
    </details>
  ) : (
    <p class={`fate tone-${tone}`}>
      <Icon name={tone} />
      {namesThem ? t("state.of", { state: words, whom: listed(names) }) : words}
    </p>
  );
}
