// Small pieces that several screens use.

import type { ComponentChildren } from "preact";
import { useId, useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Call, Link, Preferences } from "../protocol";
import { LANGUAGES, translator } from "../texts";
import { ask, refusalOf, view } from "./engine";
import { dropOtherWindowsInvites, restart } from "./invite";
import { dropSubscription } from "./push";
import { fate } from "./upkeep";
import { isolated, language, listed, setLanguage, t, tell, timeOrDateOf } from "./words";

const RING = "M12 3a9 9 0 1 0 0 18 9 9 0 0 0 0-18";
const ICONS = {
  back: "M19 12H5m7-7-7 7 7 7",
  send: "M4 4l17 8-17 8 3-8zm3 8h7",
  reply: "M10 5l-6 6 6 6m-6-6h10a6 6 0 0 1 6 6v2",
  "reply-all": "M7 5l-6 6 6 6m6-12l-6 6 6 6m-6-6h9a6 6 0 0 1 6 6v2",
  attach: "M20 11l-8 8a5 5 0 0 1-7-7l8-8a3.3 3.3 0 0 1 4.7 4.7l-8 8a1.7 1.7 0 0 1-2.4-2.4L14 7.5",
  close: "M6 6l12 12M18 6L6 18",
  menu: "M4 6h16M4 12h16M4 18h16",
  info: `${RING}M12 11v6m0-9.5v.01`,
  flag: "M5 21V4h13l-3 4.5 3 4.5H5",
  mission: "M9 4a3.5 3.5 0 1 0 0 7 3.5 3.5 0 0 0 0-7M2 20a7 6 0 0 1 14 0M16 4.5a3.5 3.5 0 0 1 0 6m3 4.5a7 6 0 0 1 3 5",
  position: "M12 21s7-6.5 7-11.5a7 7 0 0 0-14 0C5 14.5 12 21 12 21m0-14a2.5 2.5 0 1 0 0 5 2.5 2.5 0 0 0 0-5",
  sos: `${RING}M12 7v6m0 3.5v.01`,
  replaced: "M5 12h14m-5-5 5 5-5 5",
  waiting: `${RING}M12 7v5l3 2`,
  sent: "M5 13l4 4L19 7",
  delivered: "M2 13l4 4L16 7m-4 10L22 7",
  acknowledged: `${RING}M8 12l3 3 5-6`,
  unsure: `${RING}M9.5 9.5a2.5 2.5 0 1 1 3.5 2.3q-1 .5-1 1.5m0 3.5v.01`,
  failed: "M12 3L2 21h20zm0 7v4m0 3.5v.01",
};
const CALLS = {
  sos: ["sos", "sos.wanted"],
  urgent: ["flag", "entry.urgent"],
  acknowledge: ["flag", "ack.wanted"],
  unstopped: ["failed", "list.unstopped"],
  stopped_late: ["failed", "list.stopped_late"],
  unsent: ["failed", "list.unsent"],
  undelivered: ["failed", "tone.failed"],
  unsure: ["unsure", "tone.unsure"],
  unread: ["info", "chat.new"],
} as const;

export function Icon({ name }: { name: keyof typeof ICONS }) {
  return (
    <svg class={`icon icon-${name}`} viewBox="0 0 24 24" aria-hidden="true">
      <path d={ICONS[name]} />
    </svg>
  );
}

export function IconButton(props: { icon: keyof typeof ICONS; label: string; onClick: () => void }) {
  return (
    <button type="button" class="round" aria-label={props.label} title={props.label} onClick={props.onClick}>
      <Icon name={props.icon} />
    </button>
  );
}

/** Runs one action at a time, so that a double tap sends once, and words its failure. */
export function useAction() {
  const isRunning = useRef(false);
  const [isBusy, setBusy] = useState(false);
  const [refusal, setRefusal] = useState("");
  const run = (action: () => Promise<unknown>) => {
    if (isRunning.current) return;
    setBusy((isRunning.current = true));
    setRefusal("");
    action()
      .catch((error) => setRefusal(refusalOf(error)))
      .finally(() => setBusy((isRunning.current = false)));
  };
  return { run, isBusy, problem: refusal && <Problem>{tell("refusal", refusal)}</Problem> };
}

/** Only for the unlocked app. */
export function usePreferences() {
  const { run, problem } = useAction();
  const home = view.use();
  const preferences = home.screen === "home" ? home.preferences : undefined;
  const prefer = (change: Partial<Preferences>) => run(() => ask({ prefer: { ...preferences!, ...change } }));
  return { preferences, prefer, problem };
}

export function Problem({ children }: { children: ComponentChildren }) {
  return (
    <p class="problem" role="alert">
      <Icon name="failed" />
      {children}
    </p>
  );
}

/** Takes the focus as it appears, so that keyboards and screen readers go on from there. */
export function useFocus<T extends HTMLElement>() {
  const element = useRef<T>(null);
  useLayoutEffect(() => element.current?.focus(), []);
  return element;
}

export const isUrgent = (call: Call | null) => call === "sos" || call === "urgent" || call === "acknowledge";

/** What waits for her, and where or how often. */
export function CallWords({ call, whom }: { call: Call; whom?: string | number }) {
  const [icon, key] = CALLS[call];
  return (
    <>
      <Icon name={icon} />
      {whom ? t("state.of", { state: t(key), whom }) : t(key)}
    </>
  );
}

export function CallButton(props: {
  call: Call;
  whom: string | number;
  unread?: number;
  onClick: (button: HTMLElement) => void;
}) {
  return (
    <button
      class={isUrgent(props.call) && props.call !== "sos" ? "call asks" : `call ${props.call}`}
      onClick={(event) => props.onClick(event.currentTarget)}
    >
      <CallWords {...props} />
      <UnreadCount count={props.unread ?? 0} />
    </button>
  );
}

export function UnreadCount({ count }: { count: number }) {
  return count > 0 ? (
    <span class="count" role="img" aria-label={t("list.unread", { count })}>
      {count}
    </span>
  ) : null;
}

/** For a dialog, which covers their other signs. */
function UrgentOrders() {
  const home = view.use();
  if (home.screen !== "home") return null;
  const { open, elsewhere } = home;
  const here = open?.calls.slice(0, 1).map(([call]) => ({ call, names: [open.chat.name], more: 0 })) ?? [];
  const calls = [...here, ...elsewhere.map(({ first, names, more }) => ({ call: first.call!, names, more }))];
  return calls
    .filter(({ call }) => isUrgent(call))
    .map(({ call, names, more }, index) => (
      <p key={index} class="flag asks" role="status">
        <CallWords call={call} whom={listed(names, more)} />
      </p>
    ));
}

export function Dialog(props: { title: string; onClose: () => void; children: ComponentChildren }) {
  const [dialog, id] = [useRef<HTMLDialogElement>(null), useId()];
  useLayoutEffect(() => dialog.current?.showModal(), []);
  return (
    <dialog ref={dialog} aria-labelledby={id} onClose={props.onClose}>
      <div class="line">
        <h2 id={id}>{props.title}</h2>
        <IconButton icon="close" label={t("close")} onClick={() => dialog.current?.close()} />
      </div>
      {props.children}
      <UrgentOrders />
    </dialog>
  );
}

/** A button for what cannot be undone, which asks first. */
export function Irreversible(props: {
  label: string;
  warning: string;
  confirm: string;
  action: () => Promise<unknown>;
}) {
  const [isAsking, setAsking] = useState(false);
  const { run, problem } = useAction();
  return (
    <>
      <button type="button" class="quiet" onClick={() => setAsking(true)}>
        {props.label}
      </button>
      {isAsking && (
        <Dialog title={props.label} onClose={() => setAsking(false)}>
          <p>{props.warning}</p>
          {problem}
          <button type="button" class="danger" onClick={() => run(() => props.action().then(() => setAsking(false)))}>
            {props.confirm}
          </button>
        </Dialog>
      )}
    </>
  );
}

export async function erase(): Promise<void> {
  await ask({ erase: {} });
  fate.set("");
  dropOtherWindowsInvites();
  await dropSubscription();
  restart();
}

export function Erase({ label }: { label: string }) {
  return <Irreversible label={label} warning={t("erase.warning")} confirm={t("erase.confirm")} action={erase} />;
}

export function LanguageChoice() {
  return (
    <select
      aria-label={t("language.label")}
      value={language.value}
      onChange={(event) => setLanguage(event.currentTarget.value)}
    >
      {LANGUAGES.map((tag) => (
        <option key={tag} value={tag} lang={tag}>
          {translator(tag)("language.name")}
        </option>
      ))}
    </select>
  );
}

export function LinkState({ link, unsent = 0 }: { link: Link; unsent?: number }) {
  const isPassing = ["connecting", "collecting"].includes(link.state);
  const mood = link.state === "up_to_date" ? "sent" : isPassing ? "waiting" : "failed";
  const since = !isPassing && link.last_up_to_date;
  return (
    <div class={`link link-${mood}`} role="status">
      <Icon name={mood} />
      <p>
        <strong>{tell("link", link.state)}</strong>
        {link.detail && ` ${t("link.code", { code: isolated(link.detail) })}`}
        {since ? ` ${t("link.since", { time: timeOrDateOf(since) })}` : ""}
        {mood === "failed" && unsent > 0 && ` ${t("link.unsent", { count: unsent })}`}
      </p>
    </div>
  );
}
