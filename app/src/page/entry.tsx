// One message or notice. What others wrote is only ever a text node.

import { useEffect, useState } from "preact/hooks";
import type { Attachment, Chat, Entry, Fate, Shown } from "../protocol";
import { ask } from "./engine";
import { Icon, IconButton, useAction } from "./parts";
import { isolated, listed, sizeOf, t, tell, timeOf } from "./words";

const PICTURES: Record<string, string> = { jpg: "image/jpeg", png: "image/png", webp: "image/webp" };
const UNASKED_PICTURE_BYTES_MAX = 1e6;

export function summaryOf({ from = "", message, notice, attachment }: Entry): string {
  if (notice) {
    const { reason, count, at_least } = notice;
    const counted = count > 0 ? ` ${t(at_least ? "notice.at_least" : "notice.count", { count })}` : "";
    return tell("notice", reason, { name: isolated(from) }) + counted;
  }
  if (message.text) return message.text;
  if (attachment) return t(attachment.extension in PICTURES ? "entry.picture" : "entry.file");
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

/** `onReply` is absent where she cannot write. */
export function EntryView({ chat, shown, onReply }: { chat: Chat; shown: Shown; onReply?: (entry: Entry) => void }) {
  const { number, entry, fates } = shown;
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
  const asks = message.ask_ack && (isOwn || shown.can_ack || fates.length === 0);
  const again = { chat, text: message.text ?? "", reply_to: message.reply_to, ask_ack: !!message.ask_ack };
  const acknowledge = (event: Event) => {
    // The button is about to go.
    (event.currentTarget as HTMLElement).closest("article")?.focus();
    run(() => ask({ acknowledge: { chat, number } }));
  };
  return (
    <article class={isOwn ? "own" : asks ? "asks" : ""} data-number={number} tabindex={-1}>
      <b class={!isOwn && chat.kind === "mission" ? "sender" : "unseen"}>{isOwn ? t("entry.you") : isolated(from)}</b>
      {entry.urgent && <p class="flag urgent">{t("entry.urgent")}</p>}
      {asks && (
        <p class="flag">
          <Icon name="flag" />
          {t(isOwn ? "ack.asked" : "ack.wanted")}
        </p>
      )}
      {entry.late && <p class="flag">{t("entry.late")}</p>}
      {(message.reply_to ?? message.ack) && <Quote entry={shown.quote} />}
      <p class={message.text ? "text" : "text described"} dir="auto">
        {summaryOf(entry)}
      </p>
      {attachment && <AttachmentView chat={chat} number={number} name={entry.id} attachment={attachment} />}
      {!isOwn && fates[0] && <OwnAck fate={fates[0]} />}
      {shown.can_ack && (
        <button class="main" onClick={acknowledge}>
          {t("ack.give")}
        </button>
      )}
      {asks && !isOwn && !shown.can_ack && <p class="fate">{t("chat.cannot_write", { name: isolated(from) })}</p>}
      {isOwn && fates.map((fate) => <FateView key={fate.state} fate={fate} namesThem={chat.kind === "mission"} />)}
      {isOwn && onReply && fates.every((fate) => ["failed", "unsure"].includes(fate.tone)) && (
        <button onClick={() => run(() => ask({ send: again }))}>{t("entry.again")}</button>
      )}
      {problem}
      <footer>
        <time>{timeOf(entry.at)}</time>
        {onReply && !isOwn && <IconButton icon="reply" label={t("entry.reply")} onClick={() => onReply(entry)} />}
      </footer>
    </article>
  );
}

const NAMES_UNFOLDED_MAX = 4;

function FateView({ fate: { tone, state, names }, namesThem }: { fate: Fate; namesThem: boolean }) {
  const [isUnfolded, setUnfolded] = useState(false);
  const words = tell("state", state);
  return namesThem && names.length > NAMES_UNFOLDED_MAX ? (
    <details class={`fate tone-${tone}`} onToggle={(event) => setUnfolded(event.currentTarget.open)}>
      <summary>{t("state.of", { state: words, whom: names.length })}</summary>
      {isUnfolded && listed(names)}
    </details>
  ) : (
    <p class={`fate tone-${tone}`}>
      <Icon name={tone} />
      {namesThem ? t("state.of", { state: words, whom: listed(names) }) : words}
    </p>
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

function AttachmentView(props: { chat: Chat; number: number; name?: string; attachment: Attachment }) {
  const { chat, number, attachment } = props;
  const picture = PICTURES[attachment.extension];
  const [url, setUrl] = useState("");
  const { run, problem } = useAction();

  async function load(): Promise<string> {
    // No other type, since a browser would run a script in some, with this page's rights.
    const type = picture ?? "application/octet-stream";
    const loaded = url || URL.createObjectURL(new Blob([await ask({ fetch: { chat, number } })], { type }));
    setUrl(loaded);
    return loaded;
  }

  async function save(): Promise<void> {
    const download = `${props.name}.${attachment.extension}`;
    Object.assign(document.createElement("a"), { href: await load(), download }).click();
  }

  useEffect(() => void (picture && attachment.bytes <= UNASKED_PICTURE_BYTES_MAX && run(load)), []);
  useEffect(() => () => URL.revokeObjectURL(url), [url]);
  const size = sizeOf(attachment.bytes);
  return (
    <>
      {picture && url && <img src={url} alt={t("entry.picture")} />}
      {picture && !url && <button onClick={() => run(load)}>{t("entry.show", { size })}</button>}
      <button onClick={() => run(save)}>
        {t(attachment.extension === "txt" ? "entry.save_text" : "entry.save", { size })}
      </button>
      {problem}
    </>
  );
}
