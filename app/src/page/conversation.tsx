import { Fragment } from "preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Entry, Open } from "../protocol";
import { Composer } from "./composer";
import { ask, suggest } from "./engine";
import { EntryView } from "./entry";
import { Dialog, Icon, IconButton, Irreversible, useFocus } from "./parts";
import { dayOf, isolated, isSameDay, listed, t } from "./words";

const NEAR_END_PIXELS = 60;

/** Opens at the first unread entry, follows new ones from the end, and marks as read what has been in sight. */
function useReading({ chat, read, entries }: Open) {
  const scroller = useRef<HTMLDivElement>(null);
  const isAtEnd = useRef(true);
  const marked = useRef(0);

  function review(): void {
    const box = scroller.current;
    if (!box || document.hidden) return;
    isAtEnd.current = box.scrollHeight - box.scrollTop - box.clientHeight < NEAR_END_PIXELS;
    const { bottom } = box.getBoundingClientRect();
    const items = [...box.querySelectorAll<HTMLElement>("[data-number]")];
    const through = Number(items.findLast((item) => item.getBoundingClientRect().top < bottom)?.dataset.number);
    if (through > read && through !== marked.current)
      suggest({ mark_read: { chat, through: (marked.current = through) } });
  }

  function follow(): void {
    const box = scroller.current;
    if (box && isAtEnd.current && !document.hidden) {
      box.scrollTop = box.scrollHeight;
      const firstUnread = box.querySelector<HTMLElement>(`[data-number="${read + 1}"]`);
      if (firstUnread) box.scrollTop = Math.min(box.scrollTop, firstUnread.offsetTop - NEAR_END_PIXELS);
    }
    review();
  }

  useLayoutEffect(follow, [entries]);
  useEffect(() => {
    // The keyboard changes the box's height, and a picture its content's.
    const observer = new ResizeObserver(follow);
    if (scroller.current) [scroller.current, ...scroller.current.children].forEach((it) => observer.observe(it));
    document.addEventListener("visibilitychange", follow);
    return () => {
      observer.disconnect();
      document.removeEventListener("visibilitychange", follow);
    };
  }, [read]);
  return { scroller, review };
}

export function Conversation({ open, onBack, onEarlier }: { open: Open; onBack: () => void; onEarlier: () => void }) {
  const { chat, entries } = open;
  const [firstUnread] = useState(open.read < open.count ? open.read + 1 : 0);
  const [answered, setAnswered] = useState<Entry | null>(null);
  const [showsDetails, setShowsDetails] = useState(false);
  const { scroller, review } = useReading(open);
  const heading = useFocus<HTMLHeadingElement>();
  const names = listed(open.members) + (open.reach > open.members.length ? "…" : "");
  const audience = chat.kind === "mission" && open.reach > 0 && t("chat.reach", { count: open.reach, names });
  const toEnd = () => scroller.current?.scrollTo({ top: scroller.current.scrollHeight });

  return (
    <>
      <div class="bar">
        <IconButton icon="back" label={t("chat.back")} onClick={onBack} />
        <h1 ref={heading} tabindex={-1}>
          {isolated(chat.name)} <small>{audience}</small>
        </h1>
        <IconButton icon="info" label={t("chat.details")} onClick={() => setShowsDetails(true)} />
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
          {entries.length < open.count && <button onClick={onEarlier}>{t("chat.earlier")}</button>}
          {open.count === 0 && <p class="aside">{t("chat.empty")}</p>}
          {entries.map((shown, index) => {
            const before = entries[index - 1];
            return (
              <Fragment key={shown.number}>
                {before && before.number + 1 < shown.number && <button onClick={onEarlier}>{t("chat.earlier")}</button>}
                {!isSameDay(shown.entry.at, before?.entry.at ?? 0) && <h2 class="day">{dayOf(shown.entry.at)}</h2>}
                {shown.number === firstUnread && before && <h2 class="day new">{t("chat.new")}</h2>}
                <EntryView chat={chat} shown={shown} onReply={open.reach > 0 ? setAnswered : undefined} />
              </Fragment>
            );
          })}
          {open.is_held && (
            <p class="notice">
              <Icon name="waiting" />
              {t("chat.held", { name: isolated(chat.name) })}
            </p>
          )}
        </div>
      </div>
      {open.reach > 0 ? (
        <Composer chat={chat} answered={answered} onAnswered={() => setAnswered(null)} onSent={toEnd} />
      ) : (
        <p class="composer aside">{t("chat.cannot_write", { name: isolated(chat.name) })}</p>
      )}
      {showsDetails && (
        <Dialog title={isolated(chat.name)} onClose={() => setShowsDetails(false)}>
          {audience && <p>{audience}</p>}
          <p>{t("chat.validity")}</p>
          {open.count > 0 && (
            <Irreversible
              label={t("forget.label")}
              warning={t("forget.warning")}
              confirm={t("forget.confirm")}
              action={() => ask({ forget: { chat } }).then(onBack)}
            />
          )}
        </Dialog>
      )}
    </>
  );
}
