import { Fragment, type ComponentChildren } from "preact";
import { useLayoutEffect, useState } from "preact/hooks";
import type { Call, Chat, Entry, Found, Open, OpenSos, Stretch } from "../protocol";
import { Composer } from "./composer";
import { draftOf, keyOf } from "./drafts";
import { ask } from "./engine";
import { EntryView } from "./entry";
import { CallButton, Dialog, Icon, IconButton, isUrgent, useAction, useFocus, usePreferences } from "./parts";
import { CheckIn } from "./position";
import { useReading } from "./reading";
import { SosEnding } from "./sos";
import { dayOf, isolated, isSameDay, listed, t } from "./words";

const ENTRIES_STEP = 50;
const UNREAD_SHOWN_MAX = 500;

/** The entries to show when she goes to the one with this number, before which so many are unread. */
export function stretchAt(anchor: number, unread = 0): Stretch {
  return { anchor, before: Math.min(unread, UNREAD_SHOWN_MAX) + ENTRIES_STEP, after: UNREAD_SHOWN_MAX };
}

/** Leads to the most pressing entry that is out of sight, and to a failure that an order would hide. */
function OutOfSight({ open, inSight, goTo }: { open: Open; inSight: number[]; goTo: (number: number) => void }) {
  const calls = open.calls.filter(([, number]) => !inSight.includes(number));
  // The first unread one stays in sight if a full disk keeps it from being marked.
  const unread = open.entries.find((it) => it.is_unread && !inSight.includes(it.number));
  const [call, number] = calls[0] ?? ["unread", unread?.number];
  if (number === undefined) return null;
  const button = (call: Call, number: number) => {
    const count = call === "unread" ? open.unread : calls.filter(([kind]) => kind === call).length;
    return <CallButton call={call} whom={count} onClick={() => goTo(number)} />;
  };
  const failure = isUrgent(call) && calls.find(([kind]) => !isUrgent(kind) && kind !== "unread");
  return (
    <>
      {button(call, number)}
      {failure && button(...failure)}
    </>
  );
}

function Deleting({ open, onClose, onDone }: { open: Open; onClose: () => void; onDone: () => void }) {
  // What comes while she decides is no part of her answer.
  const [{ chat, count: through, unread }] = useState(open);
  const [takes_unread, setTakesUnread] = useState(false);
  const { run, problem } = useAction();
  return (
    <Dialog title={t("forget.label")} onClose={onClose}>
      <p>{t("forget.warning")}</p>
      {open.calls.length > 0 && <p>{t("forget.stays")}</p>}
      {unread > 0 && (
        <label class="check">
          <input type="checkbox" checked={takes_unread} onChange={() => setTakesUnread(!takes_unread)} />
          {t("forget.unread", { count: unread })}
        </label>
      )}
      {problem}
      <button class="danger" onClick={() => run(() => ask({ forget: { chat, through, takes_unread } }).then(onDone))}>
        {t("forget.confirm")}
      </button>
    </Dialog>
  );
}

function SosChoice({ chat }: { chat: Chat }) {
  const { preferences, prefer, problem } = usePreferences();
  const others = preferences?.sos_to.filter((it) => keyOf(it) !== keyOf(chat)) ?? [];
  const isChosen = others.length !== preferences?.sos_to.length;
  return (
    <>
      <label class="check">
        <input
          type="checkbox"
          checked={isChosen}
          onChange={() => prefer({ sos_to: isChosen ? others : [...others, chat] })}
        />
        {t("sos.choose")}
      </label>
      <p class="fate">{t("sos.choose_advice")}</p>
      {problem}
    </>
  );
}

export function Conversation(props: {
  open: Open;
  stretch: Stretch;
  onStretch: (it: Stretch) => void;
  onBack: () => void;
  /** A mission's message that she has come here to answer. */
  answered?: Entry;
  onReplyToSender: (entry: Entry) => void;
  /** What a search has led her to. */
  sought?: Found;
  openSos: OpenSos | null;
  sosButton: ComponentChildren;
}) {
  const { open, stretch, onStretch, onBack, answered, onReplyToSender, sought, openSos, sosButton } = props;
  const { chat, entries } = open;
  const [firstUnread] = useState(entries.find((it) => it.is_unread)?.number);
  const [dialog, setDialog] = useState<"details" | "deleting" | "check_in">();
  const { scroller, review, inSight, goTo, hold } = useReading(
    open,
    (number) => onStretch(stretchAt(number)),
    sought?.number,
  );
  useLayoutEffect(() => sought && goTo(sought.number), [sought]);
  const draft = draftOf(open);
  const replyHere = ({ id }: Entry) => draft.edit({ replyTo: id });
  useLayoutEffect(() => answered && replyHere(answered), [answered]);
  // Until the draft is stored, the engine does not know what it answers.
  const quote = (id: string) =>
    id === open.written.message.reply_to
      ? open.written_quote
      : ([answered, ...entries.map((it) => it.entry)].find((it) => it?.id === id) ?? null);
  const gapButton = (side: "before" | "after", neighbour: number) => {
    const widen = () => {
      hold(neighbour);
      onStretch({ ...stretch, [side]: stretch[side] + ENTRIES_STEP });
    };
    return <button onClick={widen}>{t(side === "before" ? "chat.earlier" : "chat.more")}</button>;
  };
  const heading = useFocus<HTMLHeadingElement>();
  const names = listed(open.members) + (open.reach > open.members.length ? "…" : "");
  const goesTo = t("chat.reach", { count: open.reach, names });
  const audience = chat.kind !== "contact" && open.reach > 0 && goesTo;
  const givers =
    open.givers.names.length > 0 && t("chat.givers", { names: listed(open.givers.names, open.givers.more) });
  const toEnd = () => scroller.current?.scrollTo({ top: scroller.current.scrollHeight });

  return (
    <>
      <div class="bar">
        <IconButton icon="back" label={t("chat.back")} onClick={onBack} />
        <h1 ref={heading} tabindex={-1}>
          {isolated(chat.name)} <small>{audience || givers}</small>
        </h1>
        {sosButton}
        <IconButton icon="info" label={t("chat.details")} onClick={() => setDialog("details")} />
      </div>
      <div
        class="scroller thread"
        ref={scroller}
        onScroll={review}
        role="log"
        aria-label={t("chat.messages")}
        tabindex={0}
      >
        <div>
          {open.count === 0 && <p class="aside">{t("chat.empty")}</p>}
          {entries.map((shown, index) => {
            const before = entries[index - 1];
            return (
              <Fragment key={shown.number}>
                {shown.follows_gap && gapButton(before ? "after" : "before", (before ?? shown).number)}
                {!isSameDay(shown.entry.at, before?.entry.at ?? 0) && <h2 class="day">{dayOf(shown.entry.at)}</h2>}
                {shown.number === firstUnread && before && <h2 class="day new">{t("chat.new")}</h2>}
                <EntryView
                  draft={draft}
                  shown={shown}
                  canWrite={open.reach > 0}
                  isSought={shown.number === sought?.number}
                  onReply={chat.kind !== "contact" ? onReplyToSender : replyHere}
                  onReplyToAll={chat.kind === "mission" ? replyHere : undefined}
                />
              </Fragment>
            );
          })}
          {chat.kind === "sos" && openSos && <SosEnding isTakenUp={openSos.takers.length > 0} />}
          {open.is_held && (
            <p class="notice">
              <Icon name="waiting" />
              {t(open.awaits_sender ? "chat.awaited" : "chat.held", { name: isolated(chat.name) })}
            </p>
          )}
        </div>
      </div>
      <div aria-live="polite">
        <OutOfSight open={open} inSight={inSight} goTo={goTo} />
      </div>
      {open.reach === 0 && <p class="composer aside">{t("chat.cannot_write", { name: isolated(chat.name) })}</p>}
      {(open.reach > 0 || !draft.isEmpty()) && (
        <Composer
          draft={draft}
          reach={open.reach}
          quote={quote}
          onSent={toEnd}
          onCheckIn={() => setDialog("check_in")}
        />
      )}
      {dialog === "details" && (
        <Dialog title={isolated(chat.name)} onClose={() => setDialog(undefined)}>
          {audience && <p>{audience}</p>}
          {givers && <p>{givers}</p>}
          <p>{t("chat.validity")}</p>
          {chat.kind !== "sos" && open.reach > 0 && <SosChoice chat={chat} />}
          {open.count > 0 && (
            <button class="quiet" onClick={() => setDialog("deleting")}>
              {t("forget.label")}
            </button>
          )}
        </Dialog>
      )}
      {dialog === "check_in" && (
        <CheckIn chat={chat} audience={goesTo} onClose={() => setDialog(undefined)} onSent={toEnd} />
      )}
      {dialog === "deleting" && <Deleting open={open} onClose={() => setDialog(undefined)} onDone={onBack} />}
    </>
  );
}
