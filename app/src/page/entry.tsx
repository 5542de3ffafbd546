// One message or notice. What others wrote is only ever a text node.

import type { Entry, Fate, Shown } from "../protocol";
import type { Draft } from "./drafts";
import { ask } from "./engine";
import { FateView, Unanswered } from "./fate";
import { Payload, ReceivedFile, SentFile, typeOf } from "./files";
import { Icon, IconButton, Irreversible, useAction } from "./parts";
import { isPicture } from "./pictures";
import { PositionView } from "./position";
import { takerOf } from "./sos";
import { dateAndTimeOf, isolated, t, tell, timeOf } from "./words";

export function summaryOf({ from = "", message, notice, attachment, files }: Entry): string {
  if (notice) {
    const { reason, count, at_least, may_be_elsewhere } = notice;
    const counted = count > 0 ? ` ${t(at_least ? "notice.at_least" : "notice.count", { count })}` : "";
    const doubt = may_be_elsewhere ? ` ${t("notice.may_be_elsewhere")}` : "";
    return tell("notice", reason, { name: isolated(from) }) + counted + doubt;
  }
  const kind = message.sos ? "SOS" : message.taken_up && t("sos.taken_up", { name: takerOf(from, message.by) });
  if (kind) return message.text ? `${kind}\n${message.text}` : kind;
  if (message.text) return message.text;
  if (message.position) return t("position.label");
  const types = attachment ? [typeOf(attachment)] : files?.map((file) => file.media_type);
  if (types) return t(types.every(isPicture) ? "entry.picture" : "entry.file");
  return t(message.ack ? "entry.ack" : "entry.empty");
}

export function Quote({ entry }: { entry: Entry | null }) {
  return (
    <blockquote>
      {entry && <b>{entry.from === undefined ? t("entry.you") : isolated(entry.from)}</b>}
      <span dir="auto">{entry ? summaryOf(entry) : t("entry.not_here")}</span>
    </blockquote>
  );
}

const isUnderWay = ({ tone, state }: Fate) =>
  ["waiting", "sent"].includes(tone) && !["checking", "stopping"].includes(state);
const isMissed = ({ tone }: Fate) => ["failed", "unsure"].includes(tone);

export function EntryView(props: {
  draft: Draft;
  shown: Shown;
  canWrite: boolean;
  isSought: boolean;
  onReply: (entry: Entry) => void;
  onReplyToAll?: (entry: Entry) => void;
}) {
  const { draft, shown, canWrite, isSought, onReply, onReplyToAll } = props;
  const { chat } = draft;
  const { number, entry, fates, lapse } = shown;
  const { from, message, attachment } = entry;
  const { run, problem } = useAction();
  if (entry.notice) {
    return (
      <p class="notice" data-number={number}>
        <Icon name="info" />
        {summaryOf(entry)}
      </p>
    );
  }
  const isOwn = from === undefined;
  const isLive = lapse !== "sure";
  const asks = isLive && message.ask_ack && !message.sos && !entry.is_taken_back && (isOwn || shown.can_ack);
  const isOwnOrder = isOwn && asks;
  const standsOut = asks || (isLive && message.ask_ack && fates.length === 0);
  const isSetAside = isOwn && fates.some(({ state }) => state === "set_aside");
  const isOnOldPhone = fates.some(({ state }) => state === "old_phone");
  const hasFailed = shown.can_dismiss || isOnOldPhone || (isOwn && !entry.files && fates.every(isMissed));
  const kinds = [isOwn ? "own" : standsOut && "asks", message.sos && "sos", isSought && "sought"];
  const dismiss = () => ask({ dismiss: { chat, number } });
  // The device keeps the files only of what relays never took.
  const lacksFiles = entry.files && !isSetAside && !shown.is_kept;
  const again = () => (lacksFiles ? draft.takeUp(entry).then(dismiss) : ask({ send_again: { chat, number } }));
  const againLabel = lacksFiles ? "entry.write_again" : fates.every(isMissed) ? "entry.again" : "entry.again_to_rest";
  const acknowledge = (event: Event) => {
    // The button is about to go.
    (event.currentTarget as HTMLElement).closest("article")?.focus();
    run(() => ask({ acknowledge: { chat, number } }));
  };
  return (
    <article class={kinds.filter(Boolean).join(" ")} data-number={number} tabindex={-1}>
      <b class={!isOwn && chat.kind === "mission" ? "sender" : "unseen"}>{isOwn ? t("entry.you") : isolated(from)}</b>
      {lapse && message.ask_ack && (
        <p class="flag">{t(`entry.lapsed_${lapse}`, { time: dateAndTimeOf(entry.expires_at!) })}</p>
      )}
      {entry.is_taken_back && <p class="flag">{t("back.done")}</p>}
      {isLive && entry.urgent && !message.sos && !entry.is_taken_back && <p class="flag urgent">{t("entry.urgent")}</p>}
      {asks && (
        <p class="flag">
          <Icon name="flag" />
          {t(isOwn ? "ack.asked" : "ack.wanted")}
        </p>
      )}
      {entry.late && <p class="flag">{t("entry.late")}</p>}
      {entry.maybe_late && <p class="flag">{t("entry.maybe_late")}</p>}
      {entry.sent_after && <p class="flag">{t("entry.undated", { time: dateAndTimeOf(entry.sent_after) })}</p>}
      {entry.is_from_removed_phone && <p class="flag">{t("entry.removed_phone")}</p>}
      {(message.reply_to ?? message.ack) && !message.taken_up && <Quote entry={shown.quote} />}
      <p class={message.text || message.sos || message.taken_up ? "text" : "text described"} dir="auto">
        {summaryOf(entry)}
      </p>
      {message.position && <PositionView position={message.position} sentAt={entry.at} />}
      {attachment && <Payload chat={chat} number={number} name={entry.id} attachment={attachment} />}
      {entry.files?.map((file, index) =>
        file.number === null ? (
          <SentFile key={index} chat={chat} number={number} index={index} file={file} shown={shown.files[index]!} />
        ) : (
          <ReceivedFile key={index} number={file.number} file={file} shown={shown.files[index]!} />
        ),
      )}
      {!isOwn && fates[0] && <OwnAck fate={fates[0]} />}
      {shown.can_ack && (
        <button class={isLive ? "main" : ""} onClick={acknowledge}>
          {t(message.sos ? "sos.take_up" : "ack.give")}
        </button>
      )}
      {shown.can_leave && <button onClick={() => run(dismiss)}>{t("sos.leave")}</button>}
      {entry.late_stop && <p class="flag">{t("stop.late")}</p>}
      {isOwnOrder && chat.kind === "mission" && fates.length > 0 && <Unanswered fates={fates} />}
      {isOwn && fates.map((fate) => <FateView key={fate.state} fate={fate} namesThem={chat.kind !== "contact"} />)}
      {canWrite && (isSetAside || hasFailed) && !entry.is_sent_again && (
        <button onClick={() => run(again)}>{t(isSetAside ? "entry.send_now" : againLabel)}</button>
      )}
      {(shown.can_dismiss || entry.late_stop === "calling") && (
        <button class="quiet" onClick={() => run(dismiss)}>
          {t("entry.dismiss")}
        </button>
      )}
      {isSetAside && (
        <Irreversible
          label={t("withdraw.label")}
          warning={t("withdraw.warning")}
          confirm={t("forget.confirm")}
          action={() => ask({ withdraw: { chat, number } })}
        />
      )}
      {isOwn && entry.files && fates.some(isUnderWay) && (
        <Irreversible
          label={t("stop.label")}
          warning={t("stop.warning")}
          confirm={t("stop.confirm")}
          action={() => ask({ stop: { id: entry.id! } })}
        />
      )}
      {isOwnOrder && canWrite && !shown.quote?.is_taken_back && !fates.every(isMissed) && (
        <Irreversible
          label={t("back.label")}
          warning={t("back.warning")}
          confirm={t("back.confirm")}
          action={() => ask({ take_back: { chat, number, text: t("back.text") } })}
        />
      )}
      {problem}
      <footer>
        <time>
          {entry.sent_after ? t("entry.came", { time: timeOf(entry.at) }) : timeOf(entry.at)}
          {lapse && !message.ask_ack && ` · ${t(`entry.old_${lapse}`)}`}
        </time>
        {onReplyToAll && canWrite && !isOwn && (
          <IconButton icon="reply-all" label={t("entry.reply_all")} onClick={() => onReplyToAll(entry)} />
        )}
        {shown.can_reply && <IconButton icon="reply" label={t("entry.reply")} onClick={() => onReply(entry)} />}
      </footer>
    </article>
  );
}

function OwnAck({ fate: { tone, state } }: { fate: Fate }) {
  return (
    <p class={`fate tone-${tone}`}>
      <Icon name={tone} />
      {t("ack.given", { state: tell("state", state) })}
    </p>
  );
}
