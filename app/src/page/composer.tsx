import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import type { Chat, Entry } from "../protocol";
import { ask } from "./engine";
import { Quote } from "./entry";
import { FileName } from "./files";
import { Icon, IconButton, useAction } from "./parts";
import { isPhoto, withFiles } from "./transfer";
import { Watched } from "./watched";
import { isolated, plainName, t } from "./words";

interface Draft {
  text: string;
  files: File[];
  /** The share of the files that is in the store, while they are being sent. */
  stored?: number;
}

/** What is written and not sent, by conversation. A sending goes on while she looks at another. */
export const drafts = new Map<string, Watched<Draft>>();

const hasKeyboard = matchMedia("(pointer: fine)");

export function Composer(props: { chat: Chat; answered: Entry | null; onAnswered: () => void; onSent: () => void }) {
  const { chat, answered } = props;
  const key = JSON.stringify(chat);
  const draft = drafts.get(key) ?? new Watched<Draft>({ text: "", files: [] });
  drafts.set(key, draft);
  const { text, files, stored } = draft.use();
  const [shrinksPhotos, setShrinksPhotos] = useState(true);
  const chooser = useRef<HTMLInputElement>(null);
  const [asksAck, setAsksAck] = useState(false);
  const field = useRef<HTMLTextAreaElement>(null);
  const { run, problem } = useAction();

  useEffect(() => void (answered && field.current?.focus()), [answered]);
  useLayoutEffect(() => {
    const box = field.current!;
    box.style.height = "0";
    box.style.height = text && `${box.scrollHeight + box.offsetHeight - box.clientHeight}px`;
  }, [text]);

  const edit = (change: Partial<Draft>) => draft.set({ ...draft.value, ...change });
  const attach = (more?: FileList | null) => edit({ files: [...draft.value.files, ...(more ?? [])] });
  const without = (gone: File[]) => draft.value.files.filter((file) => !gone.includes(file));

  async function send(written: string): Promise<void> {
    const message = { chat, text: written.trim(), reply_to: answered?.id, ask_ack: asksAck };
    await withFiles(files, { shrinksPhotos, onProgress: (stored) => edit({ stored }) }, (draft) =>
      ask({ send: { ...message, draft } }),
    ).finally(() => edit({ stored: undefined }));
    // She may have typed on meanwhile.
    edit({ text: draft.value.text.replace(written, ""), files: without(files) });
    setShrinksPhotos(true);
    setAsksAck(false);
    props.onAnswered();
    props.onSent();
  }

  function submit(event: Event): void {
    event.preventDefault();
    field.current?.focus();
    if ((text.trim() || files.length > 0) && stored === undefined) run(() => send(text));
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
      {files.length > 0 && (
        <ul>
          {files.map((file, index) => (
            <li key={index} class="line">
              <FileName name={file.name} bytes={file.size} />
              {stored === undefined && (
                <IconButton
                  icon="close"
                  label={t("write.detach", { name: isolated(plainName(file.name)) })}
                  onClick={() => edit({ files: without([file]) })}
                />
              )}
            </li>
          ))}
        </ul>
      )}
      {stored !== undefined && (
        <label class="fate">
          {t("write.storing")}
          <progress value={stored} />
        </label>
      )}
      {files.some(isPhoto) && stored === undefined && (
        <label class="check">
          <input type="checkbox" checked={shrinksPhotos} onChange={() => setShrinksPhotos(!shrinksPhotos)} />
          {t("write.shrink")}
        </label>
      )}
      {(text || files.length > 0 || asksAck) && stored === undefined && (
        <label class={asksAck ? "check asks" : "check"}>
          <input type="checkbox" checked={asksAck} onChange={() => setAsksAck(!asksAck)} />
          {t("write.ask_ack")}
        </label>
      )}
      <div class="line writing">
        <IconButton icon="attach" label={t("write.attach")} onClick={() => chooser.current?.click()} />
        <input
          ref={chooser}
          type="file"
          multiple
          hidden
          onChange={({ currentTarget }) => {
            attach(currentTarget.files);
            // Or the same file could not be chosen again.
            currentTarget.value = "";
          }}
        />
        <textarea
          ref={field}
          rows={1}
          dir={text ? "auto" : undefined}
          aria-label={label}
          placeholder={label}
          // A browser may send the text to a server to check it.
          spellcheck={false}
          value={text}
          onInput={(event) => edit({ text: event.currentTarget.value })}
          onPaste={({ clipboardData }) => clipboardData?.getData("text") || attach(clipboardData?.files)}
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
