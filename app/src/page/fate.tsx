import { useState } from "preact/hooks";
import type { Fate } from "../protocol";
import { Icon } from "./parts";
import { listed, t, tell } from "./words";

const NAMES_UNFOLDED_MAX = 4;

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
