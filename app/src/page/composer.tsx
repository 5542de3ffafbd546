import { useEffect, useLayoutEffect, useRef } from "preact/hooks";
import type { Entry } from "../protocol";
import type { Draft } from "./drafts";
import { Quote } from "./entry";
import { FileName } from "./files";
import { Icon, IconButton, Problem } from "./parts";
import { isolated, listed, plainName, t, tell } from "./words";

const hasKeyboard = matchMedia("(pointer: fine)");

export function Composer({
  draft,
  reach,
  quote,
  onSent,
  onCheckIn,
}: {
  draft: Draft;
  reach: number;
  quote: (id: string) => Entry | null;
  onSent: () => void;
  onCheckIn: () => void;
}) {
  const { text, asksAck, replyTo, files, shrinksPhotos, missing, stored, refusal, isUnsaved } = draft.use();
  const chooser = useRef<HTMLInputElement>(null);
  const field = useRef<HTMLTextAreaElement>(null);
  const unclean = files.filter((it) => it.isPicture !== undefined && !it.cleanType).map(({ file }) => file.name);

  useEffect(() => void (replyTo && field.current?.focus()), [replyTo]);
  useLayoutEffect(() => {
    const box = field.current!;
    box.style.height = "0";
    box.style.height = text && `${box.scrollHeight + box.offsetHeight - box.clientHeight}px`;
  }, [text]);

  const attach = (more?: FileList | null) => draft.attach([...(more ?? [])]);

  function submit(event: Event): void {
    event.preventDefault();
    field.current?.focus();
    void draft.send().then((isQueued) => isQueued && onSent());
  }

  const label = t("write.to", { name: isolated(draft.chat.name) });
  return (
    <form class="composer" onSubmit={submit} autocomplete="off">
      {refusal && (
        <div class="line">
          <Problem>{tell("refusal", refusal)}</Problem>
          <IconButton icon="close" label={t("close")} onClick={() => draft.refuse(undefined)} />
        </div>
      )}
      {isUnsaved && !refusal && <p class="flag">{t("write.unsaved")}</p>}
      {replyTo && (
        <div class="line">
          <Quote entry={quote(replyTo)} />
          <IconButton icon="close" label={t("write.no_reply")} onClick={() => draft.edit({ replyTo: undefined })} />
        </div>
      )}
      {replyTo && draft.chat.kind !== "contact" && <p class="flag">{t("write.to_all", { count: reach })}</p>}
      {missing.length > 0 && (
        <div class="line">
          <p class="flag names" tabindex={0}>
            {t("write.missing", { names: listed(missing.map(plainName)) })}
          </p>
          <IconButton icon="close" label={t("write.without")} onClick={() => draft.edit({ missing: [] })} />
        </div>
      )}
      {files.length > 0 && (
        <ul>
          {files.map(({ file }, index) => (
            <li key={index} class="line">
              <FileName name={file.name} bytes={file.size} />
              {stored === undefined && (
                <IconButton
                  icon="close"
                  label={t("write.detach", { name: isolated(plainName(file.name)) })}
                  onClick={() => draft.edit({ files: draft.without([{ file }]) })}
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
      {files.some((it) => it.cleanType) && stored === undefined && (
        <label class="check">
          <input
            type="checkbox"
            checked={shrinksPhotos}
            onChange={() => draft.edit({ shrinksPhotos: !shrinksPhotos })}
          />
          {t("write.shrink")}
        </label>
      )}
      {unclean.length > 0 && (
        <p class="flag names" tabindex={0}>
          {t("write.unclean", { names: listed(unclean.map(plainName)) })}
        </p>
      )}
      {(text || files.length > 0 || asksAck) && stored === undefined && (
        <label class={asksAck ? "check asks" : "check"}>
          <input type="checkbox" checked={asksAck} onChange={() => draft.edit({ asksAck: !asksAck })} />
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
          onInput={(event) => draft.edit({ text: event.currentTarget.value })}
          onPaste={({ clipboardData }) => clipboardData?.getData("text") || attach(clipboardData?.files)}
          onKeyDown={(event) => {
            if (event.key === "Enter" && !event.shiftKey && !event.isComposing && hasKeyboard.matches) submit(event);
          }}
        />
        {!text && reach > 0 && <IconButton icon="position" label={t("position.check_in")} onClick={onCheckIn} />}
        <button class="round main" aria-label={t("write.send")} title={t("write.send")}>
          <Icon name="send" />
        </button>
      </div>
    </form>
  );
}
