// A message's photos and files. A name is only ever a text node.

import { useEffect, useRef, useState } from "preact/hooks";
import type { Attachment, Chat, NamedFile, ShownFile } from "../protocol";
import { ask } from "./engine";
import { FateView } from "./fate";
import { Icon, Irreversible, useAction } from "./parts";
import { addressOf, isPicture } from "./pictures";
import { read, save } from "./transfer";
import { plainName, sizeOf, t, tell } from "./words";

const UNASKED_PICTURE_BYTES_MAX = 10e6;
const TYPES: Record<string, string> = { jpg: "image/jpeg", png: "image/png", webp: "image/webp" };

export const typeOf = ({ extension }: Attachment) => TYPES[extension] ?? "";

/** It is read only once it comes into sight. What turns out to be no picture shows nothing. */
function Picture({ type, bytes, content }: { type: string; bytes: number; content: () => Promise<BlobPart> }) {
  const [address, setAddress] = useState<string | null>();
  const [isWanted, setWanted] = useState(false);
  const place = useRef<HTMLDivElement>(null);

  useEffect(() => {
    const observer = new IntersectionObserver((changes) => changes.some((it) => it.isIntersecting) && setWanted(true));
    if (place.current && bytes <= UNASKED_PICTURE_BYTES_MAX) observer.observe(place.current);
    return () => observer.disconnect();
  }, []);
  useEffect(() => {
    if (!isWanted) return;
    const loading = content().then(
      (part) => addressOf(new Blob([part], { type })),
      () => null,
    );
    void loading.then(setAddress);
    return () => void loading.then((loaded) => loaded && URL.revokeObjectURL(loaded));
  }, [isWanted]);

  if (address === null || !isPicture(type)) return null;
  return (
    <div ref={place} class="picture">
      {address && <img src={address} alt={t("entry.picture")} />}
      {!isWanted && bytes > UNASKED_PICTURE_BYTES_MAX && (
        <button onClick={() => setWanted(true)}>{t("entry.show", { size: sizeOf(bytes) })}</button>
      )}
    </div>
  );
}

export function FileName({ name, bytes }: { name: string; bytes: number }) {
  return (
    <p class="file-name">
      <Icon name="attach" />
      <span>
        <bdi>{plainName(name)}</bdi> <small>{sizeOf(bytes)}</small>
      </span>
    </p>
  );
}

function Progress({ file, shown }: { file: NamedFile; shown: ShownFile }) {
  // The conversation is read aloud as it changes, and this changes all the time.
  return (
    <label class="fate" aria-live="off">
      {t("file.progress", { done: sizeOf(shown.done_bytes), size: sizeOf(file.bytes) })}
      <progress value={shown.done_bytes} max={file.bytes || 1} />
    </label>
  );
}

export function SentFile(props: { chat: Chat; number: number; index: number; file: NamedFile; shown: ShownFile }) {
  const { chat, number, index, file, shown } = props;
  return (
    <div class="file">
      {file.has_thumbnail && (
        <Picture type="image/jpeg" bytes={0} content={() => ask({ thumbnail: { chat, number, index } })} />
      )}
      <FileName {...file} />
      {shown.state === "queued" && <Progress file={file} shown={shown} />}
      {shown.fates.map((fate) => (
        <FateView key={fate.state} fate={fate} namesThem={chat.kind === "mission"} />
      ))}
    </div>
  );
}

export function ReceivedFile({ number, file, shown }: { number: number; file: NamedFile; shown: ShownFile }) {
  const { state } = shown;
  const { run, isBusy, problem } = useAction();
  const [isHere, isPutOff] = [state === "delivered", state === "put_off"];
  const mayCome = isPutOff || ["coming", "held", "no_room"].includes(state);
  const act = async () =>
    isHere ? save(await read(file), file.name) : ask({ want_file: { file: number, is_wanted: isPutOff } });
  const action = isHere ? "entry.save" : isPutOff ? "file.get" : "file.later";
  const removal = isHere ? "file.delete" : "file.decline";
  return (
    <div class="file" role="group" aria-label={plainName(file.name)}>
      {isHere && <Picture type={file.media_type} bytes={file.bytes} content={() => read(file)} />}
      <FileName {...file} />
      {(state === "coming" || (mayCome && shown.done_bytes > 0)) && <Progress file={file} shown={shown} />}
      {!isHere && state !== "coming" && (
        <p class={mayCome || state === "removed" ? "fate" : "fate tone-failed"}>{tell("file", state)}</p>
      )}
      {(isHere || mayCome) && (
        <div class="choices">
          <button onClick={() => run(act)}>
            {t(isHere && isBusy ? "wait" : action, { size: sizeOf(file.bytes) })}
          </button>
          <Irreversible
            key={removal}
            label={t(removal)}
            warning={t(`${removal}_warning`)}
            confirm={t(`${removal}_confirm`)}
            action={() => ask({ remove_file: { file: number } })}
          />
        </div>
      )}
      {problem}
    </div>
  );
}

/** For a payload that no text shows whole. */
export function Payload(props: { chat: Chat; number: number; name?: string; attachment: Attachment }) {
  const { chat, number, attachment } = props;
  const { run, problem } = useAction();
  const content = async () => new Blob([await ask({ fetch: { chat, number } })]);
  return (
    <>
      <Picture type={typeOf(attachment)} bytes={attachment.bytes} content={content} />
      <button onClick={() => run(async () => save(await content(), `${props.name}.${attachment.extension}`))}>
        {t(attachment.extension === "txt" ? "entry.save_text" : "entry.save", { size: sizeOf(attachment.bytes) })}
      </button>
      {problem}
    </>
  );
}
