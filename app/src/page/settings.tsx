import { useState } from "preact/hooks";
import type { Home } from "../protocol";
import { ask } from "./engine";
import { lock } from "./locking";
import { Dialog, Erase, LanguageChoice, useAction, usePreferences } from "./parts";
import { pushKey, subscribe, unsubscribe } from "./push";
import { installOffer } from "./upkeep";
import { spanOf, t } from "./words";

const LOCK_AFTER_S = [5, 15, 60].map((minutes) => minutes * 60);
const KEEP_FOR_S = [7, 30, 90].map((days) => days * 86_400);

export function Install() {
  const offer = installOffer.use();
  return offer && <button onClick={() => void offer.prompt()}>{t("settings.install")}</button>;
}

function SpanChoice(props: { label: string; spans: number[]; value: number; onChange: (seconds: number) => void }) {
  const { label, spans, value, onChange } = props;
  return (
    <label>
      {label}
      <select value={value} onChange={(event) => onChange(Number(event.currentTarget.value))}>
        {[...new Set([0, ...spans, value])].map((seconds) => (
          <option key={seconds} value={seconds}>
            {seconds ? spanOf(seconds) : t("settings.never")}
          </option>
        ))}
      </select>
    </label>
  );
}

/** A slip of the thumb must not erase anything, so a shorter time waits for her word. */
function Keeping({ seconds }: { seconds: number }) {
  const [wished, setWished] = useState(0);
  const { prefer, problem } = usePreferences();
  const erasesMore = (keep_for_s: number) => keep_for_s > 0 && (seconds === 0 || keep_for_s < seconds);
  function choose(keep_for_s: number): void {
    setWished(keep_for_s);
    if (!erasesMore(keep_for_s)) prefer({ keep_for_s });
  }
  const isAsking = erasesMore(wished);
  return (
    <>
      <SpanChoice label={t("settings.keep")} spans={KEEP_FOR_S} value={isAsking ? wished : seconds} onChange={choose} />
      {isAsking && <p>{t("settings.keep_warning")}</p>}
      {isAsking && (
        <button class="danger" onClick={() => prefer({ keep_for_s: wished })}>
          {t("settings.keep_confirm")}
        </button>
      )}
      {problem}
    </>
  );
}

function IdleLock({ seconds }: { seconds: number }) {
  const { prefer, problem } = usePreferences();
  const choose = (lock_after_s: number) => prefer({ lock_after_s });
  return (
    <>
      <SpanChoice label={t("settings.idle")} spans={LOCK_AFTER_S} value={seconds} onChange={choose} />
      {seconds > 0 && <p class="fate">{t("settings.idle_advice")}</p>}
      {problem}
    </>
  );
}

export function Settings({ home, onClose }: { home: Home; onClose: () => void }) {
  const isWoken = home.is_woken;
  const { run, isBusy, problem } = useAction();
  return (
    <Dialog title={t("settings.title")} onClose={onClose}>
      <button class="main" onClick={lock}>
        {t("settings.lock")}
      </button>
      {pushKey.use() && "PushManager" in window && (
        <button onClick={() => run(isWoken ? unsubscribe : subscribe)}>
          {t(isBusy ? "wait" : isWoken ? "push.off" : "push.on")}
        </button>
      )}
      <label class="check">
        <input
          type="checkbox"
          checked={home.fetches_unasked}
          onChange={() => run(() => ask({ fetch_unasked: { is_on: !home.fetches_unasked } }))}
        />
        {t("settings.fetch_unasked")}
      </label>
      {problem}
      <IdleLock seconds={home.preferences.lock_after_s} />
      <Keeping seconds={home.preferences.keep_for_s} />
      <Install />
      <LanguageChoice />
      <Erase label={t("erase.label")} />
    </Dialog>
  );
}
