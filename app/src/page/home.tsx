// The unlocked app: its state, the list of conversations, and the one that is open.

import type { ComponentChildren } from "preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Call, Chat, Elsewhere, Entry, Found, Home as HomeView, Row } from "../protocol";
import { Conversation, stretchAt } from "./conversation";
import { keyOf, refusedChats } from "./drafts";
import { suggest } from "./engine";
import { summaryOf } from "./entry";
import { FoundList } from "./found";
import { hasDeclinedInvite, linkedInvite } from "./invite";
import { CallButton, CallWords, Icon, IconButton, isUrgent, LinkState, UnreadCount } from "./parts";
import { announce, renewSubscription } from "./push";
import { Install, Settings } from "./settings";
import { SOS_CHAT, SosButton, SosDialog, SosState } from "./sos";
import { askForLastingStorage, cannotStartOffline, fate, mayBeEvicted, takeUpdate, update } from "./upkeep";
import { isolated, listed, t, timeOrDateOf } from "./words";

type Destination = Pick<Row, "chat" | "count" | "unread">;
type Called = Omit<Elsewhere, "first"> & { call: Call; to: Destination };

export function Home({ home }: { home: HomeView }) {
  const [search, setSearch] = useState("");
  const [chat, setChat] = useState<Chat | null>(null);
  const [stretch, setStretch] = useState(stretchAt(0));
  const [answered, setAnswered] = useState<Entry>();
  const [listsOrders, setListsOrders] = useState(false);
  const [sought, setSought] = useState<Found>();
  const [dialog, setDialog] = useState<"settings" | "sos">();
  const opener = useRef<HTMLElement>(null);
  const open = chat && keyOf(home.open?.chat) === keyOf(chat) ? home.open : null;
  const chats = listsOrders ? [] : home.chats;
  const sosButton = <SosButton onClick={() => setDialog("sos")} />;
  const refused = refusedChats.use().find((it) => keyOf(it) !== keyOf(chat));
  // The list has its own counts. But she may have scrolled or searched it, and on a phone a conversation hides it.
  const calls: Called[] = home.elsewhere
    .map(({ first, ...others }) => ({ ...others, call: first.call!, to: first }))
    .filter(({ call }) => (call === "unread" ? open : call !== "unsent" || !refused));
  if (refused) {
    const to = destinationOf(refused);
    calls.push({ call: "unsent", to, names: [refused.name], more: 0, unread: to.unread });
  }

  useLayoutEffect(
    () => suggest({ look: { search, lists_orders: listsOrders, chat, ...stretch } }),
    [search, listsOrders, chat, stretch],
  );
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

  function show(chat: Chat, button: HTMLElement | null, found?: Found): void {
    if (!history.state) history.pushState("conversation", "");
    opener.current = button;
    setAnswered(undefined);
    setSought(found);
    setChat(chat);
  }

  function choose(row: Destination, button: HTMLElement | null): void {
    show(row.chat, button);
    setSearch("");
    setStretch(stretchAt(row.count, row.unread));
  }

  /** The search stays, for her to come back to. */
  function goTo(found: Found, button: HTMLElement): void {
    show(found.chat, button, found);
    setStretch(stretchAt(found.number));
  }

  function showSos(button: HTMLElement | null): void {
    setDialog(undefined);
    choose(destinationOf(SOS_CHAT), button);
  }

  return (
    <div class={open ? "home has-open" : "home"}>
      <header>
        <LinkState link={home.link} unsent={home.unsent} />
        <div aria-live="polite">
          {home.open_sos && <SosState sos={home.open_sos} onClick={showSos} />}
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
          {sosButton}
          <IconButton icon="menu" label={t("settings.title")} onClick={() => setDialog("settings")} />
        </div>
        <div class="scroller">
          <div class="line finding">
            <input
              type="search"
              aria-label={t("list.search")}
              placeholder={t("list.search")}
              autocomplete="off"
              spellcheck={false}
              value={search}
              onInput={(event) => setSearch(event.currentTarget.value)}
            />
            <button
              class={listsOrders ? "main" : ""}
              aria-pressed={listsOrders}
              onClick={() => setListsOrders(!listsOrders)}
            >
              {t("orders.label")}
            </button>
          </div>
          <ul>
            {chats.map((row) => (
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
          {home.has_more_chats && !listsOrders && <p class="aside">{t("list.more")}</p>}
          <FoundList found={home.found} onChoose={goTo} />
          {home.has_found_more && <p class="aside">{t("list.found_more")}</p>}
          {chats.length + home.found.length === 0 && (
            <p class="aside">{t(search ? "list.none_found" : listsOrders ? "orders.none" : "list.empty")}</p>
          )}
          <Advice mayUpdate={!home.has_unsent_sos} />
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
            sought={sought}
            openSos={home.open_sos}
            sosButton={sosButton}
            onReplyToSender={replyToSender}
          />
        ) : (
          <p class="aside">{t("list.choose")}</p>
        )}
      </main>
      {dialog === "settings" && <Settings home={home} onClose={() => setDialog(undefined)} />}
      {dialog === "sos" && <SosDialog home={home} onClose={() => setDialog(undefined)} onSent={() => showSos(null)} />}
    </div>
  );
}

function RowContent({ row: { chat, last, tone, unread, call, is_held, givers } }: { row: Row }) {
  // Browsers let a name decide the line's direction, unless it is in a `bdi`.
  const sender = chat.kind === "mission" && last?.from && [<bdi>{isolated(last.from)}</bdi>, ": "];
  const silence =
    givers.names.length > 0
      ? t("chat.givers", { names: listed(givers.names, givers.more) })
      : t(chat.kind === "mission" ? "list.mission" : "list.contact");
  return (
    <>
      <span class={`avatar ${chat.kind}`} aria-hidden="true">
        {chat.kind === "contact" ? ([...chat.name][0] ?? "?") : <Icon name={chat.kind} />}
      </span>
      <span class="name">{isolated(chat.name)}</span>
      <span class="when">{last && timeOrDateOf(last.at)}</span>
      <span class="last">
        {tone && (
          <span class={`tone-${tone}`} role="img" aria-label={t(`tone.${tone}`)}>
            <Icon name={tone} />
          </span>
        )}
        {last ? <span dir="auto">{[sender, summaryOf(last)]}</span> : <span>{silence}</span>}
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

/** An update would lock the app. */
function Advice({ mayUpdate }: { mayUpdate: boolean }) {
  return (
    <div aria-live="polite">
      {linkedInvite.use() && <Note text={t("join.kept")} />}
      {hasDeclinedInvite.use() && (
        <Note text={t("refusal.already_joined")}>
          <button onClick={() => hasDeclinedInvite.set(false)}>{t("close")}</button>
        </Note>
      )}
      {update.use() && mayUpdate && (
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
