// Her call for help: how she makes it, and how far it has got.

import { useEffect, useRef, useState } from "preact/hooks";
import type { Chat, Home, OpenSos } from "../protocol";
import { ask, suggest } from "./engine";
import { Dialog, Icon, Irreversible, Problem, useAction, usePreferences } from "./parts";
import { SearchView, usePosition, watchPosition } from "./position";
import { isolated, listed, t } from "./words";

export const SOS_CHAT: Chat = { kind: "sos", name: "SOS" };

/** `style.css` has it too. */
const HOLD_MS = 2_000;
/** A keyboard or a screen reader cannot hold a button. */
const TAPS = 5;
const TAP_GAP_MS_MAX = 3_000;
const WORDS_CHARS_MAX = 500;
/** A phone that has not used its satellite receiver lately needs minutes. */
const LATE_POSITION_MS_MAX = 300_000;

let endLateWatch = () => {};

/** An SOS waits for no position, so one that comes later follows it. */
function sendPositionOnceFound(): void {
  const endWatch = watchPosition((news) => {
    if (news !== "denied") suggest({ check_in: { chat: SOS_CHAT, fix: news.fix() } });
    endLateWatch();
  });
  const timer = setTimeout(() => endLateWatch(), LATE_POSITION_MS_MAX);
  endLateWatch = () => (endWatch(), clearTimeout(timer));
}

export function SosButton({ onClick }: { onClick: () => void }) {
  return (
    <button class="sos-button" onClick={onClick}>
      SOS
    </button>
  );
}

/** One tap, a brush or a key that is stuck does nothing. */
function HoldButton({ onDone }: { onDone: () => void }) {
  const [isHeld, setHeld] = useState(false);
  const [taps, setTaps] = useState(0);
  const latest = useRef(onDone);
  latest.current = onDone;
  useEffect(() => {
    const timer = isHeld ? setTimeout(() => latest.current(), HOLD_MS) : undefined;
    return () => clearTimeout(timer);
  }, [isHeld]);
  useEffect(() => {
    const timer = setTimeout(() => setTaps(0), TAP_GAP_MS_MAX);
    return () => clearTimeout(timer);
  }, [taps]);
  const tap = () => {
    setTaps((taps + 1) % TAPS);
    if (taps + 1 === TAPS) onDone();
  };
  const release = () => setHeld(false);
  return (
    <>
      <button
        class={isHeld ? "danger hold is-held" : "danger hold"}
        aria-describedby="taps"
        onPointerDown={(event) => setHeld(event.button === 0)}
        onPointerUp={release}
        onPointerLeave={release}
        onPointerCancel={release}
        onContextMenu={(event) => event.preventDefault()}
        onKeyDown={(event) => event.repeat && event.key !== "Tab" && event.preventDefault()}
        onClick={tap}
      >
        {t("sos.hold")}
      </button>
      <p id="taps" class="fate" role="status">
        {t(taps > 0 ? "sos.taps_left" : "sos.taps", { count: TAPS - taps })}
      </p>
    </>
  );
}

export function SosDialog({ home, onClose, onSent }: { home: Home; onClose: () => void; onSent: () => void }) {
  const { names, more } = home.sos_reach;
  const [text, setText] = useState("");
  // A full disk may refuse the preference, and must not undo her choice.
  const [hasPosition, setHasPosition] = useState(home.preferences.sos_has_position);
  const { prefer } = usePreferences();
  const search = usePosition(hasPosition);
  const { run, problem } = useAction();

  function choose(): void {
    setHasPosition(!hasPosition);
    prefer({ sos_has_position: !hasPosition });
  }

  async function send(): Promise<void> {
    await ask({ sos: { text: text.trim(), fix: typeof search === "object" ? search.fix() : undefined } });
    endLateWatch();
    if (search === "searching") sendPositionOnceFound();
    navigator.vibrate?.(300);
    onSent();
  }

  return (
    <Dialog title={t("sos.title")} onClose={onClose}>
      {names.length === 0 ? (
        <Problem>{t("sos.nobody")}</Problem>
      ) : (
        <>
          <p>{t("chat.reach", { count: names.length + more, names: listed(names, more) })}</p>
          <HoldButton onDone={() => run(send)} />
          {problem}
          <label class="check">
            <input type="checkbox" checked={hasPosition} onChange={choose} />
            {t("sos.with_position")}
          </label>
          {search && <SearchView search={search} />}
          <label>
            {t("sos.words")}
            <input
              value={text}
              onInput={(event) => setText(event.currentTarget.value)}
              maxlength={WORDS_CHARS_MAX}
              autocomplete="off"
              spellcheck={false}
              dir="auto"
            />
          </label>
        </>
      )}
    </Dialog>
  );
}

/** Only the device's name is proved, so that always shows. */
export const takerOf = (device: string, by?: string | null) =>
  by && by !== device ? t("sos.taker", { person: isolated(by), device: isolated(device) }) : isolated(device);

/** It shows on every screen until she ends it. */
export function SosState({ sos: { tone, takers }, onClick }: { sos: OpenSos; onClick: (button: HTMLElement) => void }) {
  const isTakenUp = takers.length > 0;
  useEffect(() => void (isTakenUp && navigator.vibrate?.([300, 150, 300])), [isTakenUp]);
  const state = tone === "waiting" || tone === "sent" || tone === "delivered" ? tone : "failed";
  return (
    <button class={isTakenUp ? "call taken-up" : "call sos"} onClick={(event) => onClick(event.currentTarget)}>
      <Icon name={tone} />
      {isTakenUp ? t("sos.taken_up", { name: listed(takers.map((it) => takerOf(...it))) }) : t(`sos.${state}`)}
    </button>
  );
}

export function SosEnding({ isTakenUp }: { isTakenUp: boolean }) {
  const { run, problem } = useAction();
  const end = (text: string) => ask({ end_sos: { text } }).then(() => endLateWatch());
  return (
    <div class="choices ending">
      {problem}
      <Irreversible
        label={t("sos.end")}
        warning={t("sos.end_warning")}
        confirm={t("sos.end_confirm")}
        action={() => end(t("sos.end_text"))}
      />
      {isTakenUp && <button onClick={() => run(() => end(""))}>{t("sos.hide")}</button>}
    </div>
  );
}
