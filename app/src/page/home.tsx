// The unlocked app: its state, the list of conversations, and the one that is open.

import type { ComponentChildren } from "preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Chat, Home as HomeView, Row } from "../protocol";
import { Conversation } from "./conversation";
import { ask, suggest } from "./engine";
import { summaryOf } from "./entry";
import { linkedInvite, restart } from "./invite";
import { Dialog, Erase, Icon, IconButton, LanguageChoice, LinkState, useAction } from "./parts";
import { announce, pushKey, renewSubscription, subscribe, unsubscribe } from "./push";
import {
  askForLastingStorage,
  cannotStartOffline,
  fate,
  installOffer,
  mayBeEvicted,
  takeUpdate,
  update,
} from "./upkeep";
import { isolated, t, timeOrDateOf } from "./words";

const ENTRIES_STEP = 50;
const UNREAD_SHOWN_MAX = 500;
const CHATS_WITHOUT_SEARCH_MAX = 8;

const keyOf = (chat?: Chat | null) => chat && `${chat.kind} ${chat.name}`;

export function Home({ home }: { home: HomeView }) {
  const [search, setSearch] = useState("");
  const [chat, setChat] = useState<Chat | null>(null);
  const [entries, setEntries] = useState(0);
  const [showsSettings, setShowsSettings] = useState(false);
  const opener = useRef<HTMLElement>(null);
  const open = chat && keyOf(home.open?.chat) === keyOf(chat) ? home.open : null;
  // On a phone, one conversation hides the others.
  const elsewhere = home.chats.find((row) => row.unread > 0 && keyOf(row.chat) !== keyOf(chat));

  useLayoutEffect(() => suggest({ look: { search, chat, entries } }), [search, chat, entries]);
  useEffect(() => void (chat ?? opener.current?.focus()), [chat]);
  useLayoutEffect(() => void (home.is_woken && home.unread > 0 && document.hidden && announce()), [home.unread]);
  useEffect(() => {
    fate.set("joined");
    void askForLastingStorage();
    if (home.is_woken) renewSubscription();
    // The phone's own back button closes a conversation. The browser saves its history, so that gets no name.
    history.replaceState(null, "");
    onpopstate = () => setChat(null);
  }, []);

  function choose(row: Row, button: HTMLElement): void {
    if (!history.state) history.pushState("conversation", "");
    opener.current = button;
    setSearch("");
    setChat(row.chat);
    setEntries(Math.min(row.unread, UNREAD_SHOWN_MAX) + ENTRIES_STEP);
  }

  return (
    <div class={open ? "home has-open" : "home"}>
      <header>
        <LinkState link={home.link} unsent={home.unsent} />
        <div aria-live="polite">
          {open && elsewhere && (
            <button
              class={elsewhere.wants_ack ? "elsewhere asks" : "elsewhere"}
              onClick={(event) => choose(elsewhere, event.currentTarget)}
            >
              <Icon name={elsewhere.wants_ack ? "flag" : "info"} />
              {t("state.of", {
                state: t(elsewhere.wants_ack ? "ack.wanted" : "chat.new"),
                whom: isolated(elsewhere.chat.name),
              })}
            </button>
          )}
          {!open && home.unread > 0 && <p class="unseen">{t("list.unread", { count: home.unread })}</p>}
        </div>
      </header>
      <nav aria-label={t("list.label")}>
        <div class="bar">
          <h1>
            Postern <small>{isolated(home.name)}</small>
          </h1>
          <IconButton icon="menu" label={t("settings.title")} onClick={() => setShowsSettings(true)} />
        </div>
        <div class="scroller">
          {(search || home.chats.length > CHATS_WITHOUT_SEARCH_MAX) && (
            <input
              type="search"
              aria-label={t("list.search")}
              placeholder={t("list.search")}
              autocomplete="off"
              value={search}
              onInput={(event) => setSearch(event.currentTarget.value)}
            />
          )}
          <ul>
            {home.chats.map((row) => (
              <li key={keyOf(row.chat)}>
                <button
                  class={row.wants_ack ? "row asks" : "row"}
                  aria-current={keyOf(row.chat) === keyOf(chat)}
                  onClick={(event) => choose(row, event.currentTarget)}
                >
                  <RowContent row={row} />
                </button>
              </li>
            ))}
          </ul>
          {home.has_more_chats && <p class="aside">{t("list.more")}</p>}
          {home.chats.length === 0 && <p class="aside">{t(search ? "list.none_found" : "list.empty")}</p>}
          <Advice />
        </div>
      </nav>
      <main>
        {open ? (
          <Conversation
            key={keyOf(chat)}
            open={open}
            onBack={() => (history.state ? history.back() : setChat(null))}
            onEarlier={() => setEntries(entries + ENTRIES_STEP)}
          />
        ) : (
          <p class="aside">{t("list.choose")}</p>
        )}
      </main>
      {showsSettings && <Settings home={home} onClose={() => setShowsSettings(false)} />}
    </div>
  );
}

function RowContent({ row: { chat, last, tone, unread, wants_ack, is_held } }: { row: Row }) {
  const sender = chat.kind === "mission" && last?.from ? `${isolated(last.from)}: ` : "";
  return (
    <>
      <span class={`avatar ${chat.kind}`} aria-hidden="true">
        {chat.kind === "mission" ? <Icon name="mission" /> : ([...chat.name][0] ?? "?")}
      </span>
      <span class="name">{isolated(chat.name)}</span>
      <span class="when">{last && timeOrDateOf(last.at)}</span>
      <span class="last">
        {tone && (
          <span class={`tone-${tone}`} role="img" aria-label={t(`tone.${tone}`)}>
            <Icon name={tone} />
          </span>
        )}
        {last ? <span dir="auto">{sender + summaryOf(last)}</span> : t(`list.${chat.kind}`)}
      </span>
      {unread > 0 && (
        <span class="count" role="img" aria-label={t("list.unread", { count: unread })}>
          {unread}
        </span>
      )}
      {(wants_ack || is_held) && (
        <span class="flag">
          <Icon name={wants_ack ? "flag" : "waiting"} />
          {t(wants_ack ? "ack.wanted" : "list.held")}
        </span>
      )}
    </>
  );
}

function Note({ text, children }: { text: string; children?: ComponentChildren }) {
  return (
    <div class="note">
      <p>{text}</p>
      {children}
    </div>
  );
}

function Install() {
  const offer = installOffer.use();
  return offer && <button onClick={() => void offer.prompt()}>{t("settings.install")}</button>;
}

function Advice() {
  return (
    <div aria-live="polite">
      {linkedInvite.use() && (
        <Note text={t("refusal.already_joined")}>
          <button onClick={() => linkedInvite.set("")}>{t("close")}</button>
        </Note>
      )}
      {update.use() && (
        <Note text={t("update.ready")}>
          <button onClick={takeUpdate}>{t("update.take")}</button>
        </Note>
      )}
      {mayBeEvicted.use() && (
        <Note text={t("storage.may_be_evicted")}>
          <Install />
        </Note>
      )}
      {cannotStartOffline.use() && <Note text={t("storage.no_offline_start")} />}
    </div>
  );
}

function Settings({ home, onClose }: { home: HomeView; onClose: () => void }) {
  const isWoken = home.is_woken;
  const { run, isBusy, problem } = useAction();
  return (
    <Dialog title={t("settings.title")} onClose={onClose}>
      <button class="main" onClick={restart}>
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
      <Install />
      <LanguageChoice />
      <Erase label={t("erase.label")} />
    </Dialog>
  );
}
