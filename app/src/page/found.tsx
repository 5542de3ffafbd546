// The messages that a search has found, or her orders.

import type { Found } from "../protocol";
import { keyOf } from "./drafts";
import { summaryOf } from "./entry";
import { CallWords, isUrgent } from "./parts";
import { isolated, t, timeOrDateOf } from "./words";

function stateOf({ entry, lapse, answers }: Found): string | undefined {
  if (entry.is_taken_back) return t("back.done");
  if (answers) return t("orders.answers", { count: answers[0], all: answers[1] });
  if (lapse) return t(`entry.old_${lapse}`);
  return entry.own_ack && t("tone.acknowledged");
}

export function FoundList({ found, onChoose }: { found: Found[]; onChoose: (it: Found, button: HTMLElement) => void }) {
  return (
    <ul>
      {found.map((it) => {
        const { chat, number, entry, call } = it;
        const [state, sender] = [stateOf(it), entry.from === undefined ? t("entry.you") : isolated(entry.from)];
        return (
          <li key={`${keyOf(chat)} ${number}`}>
            <button class={isUrgent(call) ? "hit asks" : "hit"} onClick={(event) => onChoose(it, event.currentTarget)}>
              <b>{entry.from === chat.name ? sender : `${isolated(chat.name)} · ${sender}`}</b>
              <span class="when">{timeOrDateOf(entry.at)}</span>
              <span dir="auto">{summaryOf(entry)}</span>
              {call && (
                <span class="flag">
                  <CallWords call={call} />
                </span>
              )}
              {state && <span class="fate">{state}</span>}
            </button>
          </li>
        );
      })}
    </ul>
  );
}
