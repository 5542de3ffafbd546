import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Chat, Entry } from "../protocol";
import { ask } from "./engine";
import { Quote } from "./entry";
import { Icon, IconButton, useAction } from "./parts";
import { isolated, t } from "./words";

/** What is written and not sent, by conversation. */
export const drafts = new Map<string, string>();

const hasKeyboard = matchMedia("(pointer: fine)");

export function Composer(props: { chat: Chat; answered: Entry | null; onAnswered: () => void; onSent: () => void }) {
  const { chat, answered } = props;
  const key = JSON.stringify(chat);
  const [text, setText] = useState(drafts.get(key) ?? "");
  const [asksAck, setAsksAck] = useState(false);
  const field = useRef<HTMLTextAreaElement>(null);
  const { run, problem } = useAction();

  useEffect(() => void (answered && field.current?.focus()), [answered]);
  useLayoutEffect(() => {
    const box = field.current!;
    box.style.height = "0";
    box.style.height = text && `${box.scrollHeight + box.offsetHeight - box.clientHeight}px`;
  }, [text]);

  function write(draft: string): void {
    drafts.set(key, draft);
    setText(draft);
  }

  async function send(written: string): Promise<void> {
    await ask({ send: { chat, text: written.trim(), reply_to: answered?.id, ask_ack: asksAck } });
    // She may have typed on meanwhile.
    write((drafts.get(key) ?? "").replace(written, ""));
    setAsksAck(false);
    props.onAnswered();
    props.onSent();
  }

  function submit(event: Event): void {
    event.preventDefault();
    field.current?.focus();
    if (text.trim()) run(() => send(text));
  }

  const label = t("write.to", { name: isolated(chat.name) });
  return (
    <form class="composer" onSubmit={submit} autocomplete="off">
      {problem}
      {answered && (
        <div class="line">
          <Quote entry={answered} />
          <IconButton icon="close" label={t("write.no_reply")} onClick={props.onAnswered} />
        </div>
      )}
      {(text || asksAck) && (
        <label class={asksAck ? "check asks" : "check"}>
          <input type="checkbox" checked={asksAck} onChange={() => setAsksAck(!asksAck)} />
          {t("write.ask_ack")}
        </label>
      )}
      <div class="line">
        <textarea
          ref={field}
          rows={1}
          dir={text ? "auto" : undefined}
          aria-label={label}
          placeholder={label}
          // A browser may send the text to a server to check it.
          spellcheck={false}
          value={text}
          onInput={(event) => write(event.currentTarget.value)}
          onKeyDown={(event) => {
            if (event.key === "Enter" && !event.shiftKey && !event.isComposing && hasKeyboard.matches) submit(event);
          }}
        />
        <button class="round main" aria-label={t("write.send")} title={t("write.send")}>
          <Icon name="send" />
        </button>
      </div>
    </form>
  );
}
