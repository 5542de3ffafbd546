// The unlocked app: its state, the list of conversations, and the one that is open.

import type { ComponentChildren } from "preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Call, Chat, Elsewhere, Entry, Home as HomeView, Row } from "../protocol";
import { Conversation, stretchAt } from "./conversation";
import { keyOf, refusedChats } from "./drafts";
import { ask, suggest } from "./engine";
import { summaryOf } from "./entry";
import { hasDeclinedInvite, linkedInvite, restart } from "./invite";
import {
  CallButton,
  CallWords,
  Dialog,
  Erase,
  Icon,
  IconButton,
  isUrgent,
  LanguageChoice,
  LinkState,
  UnreadCount,
  useAction,
} from "./parts";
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
import { isolated, listed, t, timeOrDateOf } from "./words";

const CHATS_WITHOUT_SEARCH_MAX = 8;

type Destination = Pick<Row, "chat" | "count" | "unread">;
type Called = Omit<Elsewhere, "first"> & { call: Call; to: Destination };

export function Home({ home }: { home: HomeView }) {
  const [search, setSearch] = useState("");
  const [chat, setChat] = useState<Chat | null>(null);
  const [stretch, setStretch] = useState(stretchAt(0));
  const [answered, setAnswered] = useState<Entry>();
  const [showsSettings, setShowsSettings] = useState(false);
  const opener = useRef<HTMLElement>(null);
  const open = chat && keyOf(home.open?.chat) === keyOf(chat) ? home.open : null;
  const refused = refusedChats.use().find((it) => keyOf(it) !== keyOf(chat));
  // The list has its own counts. But she may have scrolled or searched it, and on a phone a conversation hides it.
  const calls: Called[] = home.elsewhere
    .map(({ first, ...others }) => ({ ...others, call: first.call!, to: first }))
    .filter(({ call }) => (call === "unread" ? open : call !== "unsent" || !refused));
  if (refused) {
    const to = destinationOf(refused);
    calls.push({ call: "unsent", to, names: [refused.name], more: 0, unread: to.unread });
  }

  useLayoutEffect(() => suggest({ look: { search, chat, ...stretch } }), [search, chat, stretch]);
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

  function destinationOf(chat: Chat): Destination {
    return (
      home.chats.find((it) => keyOf(it.chat) === keyOf(chat)) ?? { chat, count: Number.MAX_SAFE_INTEGER, unread: 0 }
    );
  }

  /** No phone can tell who else has had a mission's message, so a reply goes to its sender's own conversation. */
  function replyToSender(entry: Entry): void {
    choose(destinationOf({ kind: "contact", name: entry.from! }), opener.current);
    setAnswered(entry);
  }

  function choose(row: Destination, button: HTMLElement | null): void {
    if (!history.state) history.pushState("conversation", "");
    opener.current = button;
    setAnswered(undefined);
    setSearch("");
    setChat(row.chat);
    setStretch(stretchAt(row.count, row.unread));
  }

  return (
    <div class={open ? "home has-open" : "home"}>
      <header>
        <LinkState link={home.link} unsent={home.unsent} />
        <div aria-live="polite">
          {calls.map(({ call, to, names, more, unread }) => (
            <CallButton
              key={`${call} ${keyOf(to.chat)}`}
              call={call}
              whom={listed(names, more)}
              unread={unread}
              onClick={(button) => choose(to, button)}
            />
          ))}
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
                  class={isUrgent(row.call) ? "row asks" : "row"}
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
            stretch={stretch}
            onStretch={setStretch}
            answered={answered}
            onReplyToSender={replyToSender}
          />
        ) : (
          <p class="aside">{t("list.choose")}</p>
        )}
      </main>
      {showsSettings && <Settings home={home} onClose={() => setShowsSettings(false)} />}
    </div>
  );
}

function RowContent({ row: { chat, last, tone, unread, call, is_held } }: { row: Row }) {
  // Browsers let a name decide the line's direction, unless it is in a `bdi`.
  const sender = chat.kind === "mission" && last?.from && [<bdi>{isolated(last.from)}</bdi>, ": "];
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
        {last ? <span dir="auto">{[sender, summaryOf(last)]}</span> : t(`list.${chat.kind}`)}
      </span>
      <UnreadCount count={unread} />
      {call && call !== "unread" && (
        <span class="flag">
          <CallWords call={call} />
        </span>
      )}
      {is_held && (
        <span class="flag">
          <Icon name="waiting" />
          {t("list.held")}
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
      {linkedInvite.use() && <Note text={t("join.kept")} />}
      {hasDeclinedInvite.use() && (
        <Note text={t("refusal.already_joined")}>
          <button onClick={() => hasDeclinedInvite.set(false)}>{t("close")}</button>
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
