// What is written and not sent, by conversation. The engine keeps it under her lock, all but the files' contents.

import type { Chat, Entry, Open } from "../protocol";
import { ask, refusalOf, view } from "./engine";
import { examine, type Chosen } from "./photos";
import { withFiles } from "./transfer";
import { Watched } from "./watched";

/** An engine that hangs must not keep her from locking the app. */
const KEEPING_MS_MAX = 2_000;

interface Contents {
  text: string;
  asksAck: boolean;
  replyTo?: string;
  files: Chosen[];
  shrinksPhotos: boolean;
  /** The names of the files that it had before the app was closed. */
  missing: string[];
  /** The share of the files that is in the store, while they are being sent. */
  stored?: number;
  /** Why the last sending failed. That goes on while she looks at another conversation. */
  refusal?: string;
  isUnsaved?: boolean;
}

const drafts = new Map<string, Draft>();

/** The conversations whose drafts she has tried to send in vain. */
export const refusedChats = new Watched<Chat[]>([]);

class Draft extends Watched<Contents> {
  readonly chat: Chat;
  keeping = Promise.resolve();
  private hasChanged = false;
  private isSending = false;
  /** Files take a while to store, and the app may be closed meanwhile. */
  private isPreparing = false;
  private examining: Promise<unknown> = Promise.resolve();

  constructor({ chat, written: { message, file_names, refusal } }: Open) {
    const { text = "", ask_ack = false, reply_to } = message;
    super({
      text,
      asksAck: ask_ack,
      replyTo: reply_to,
      files: [],
      shrinksPhotos: true,
      missing: file_names,
      refusal,
    });
    this.chat = chat;
  }

  edit(change: Partial<Contents>): void {
    this.show(change);
    this.hasChanged = true;
    this.keeping = this.keeping.then(() => this.keep());
  }

  attach(more: File[]): void {
    if (more.length === 0) return;
    const missing = this.value.missing.filter((name) => !more.some((file) => file.name === name));
    this.edit({ files: [...this.value.files, ...more.map((file) => ({ file }))], missing });
    const note = (known: Chosen) =>
      this.show({ files: this.value.files.map((it) => (it.file === known.file ? known : it)) });
    this.examining = Promise.all([this.examining, ...more.map((file) => examine(file).then(note))]);
  }

  /** Adds a message that has failed, whose files she must choose again. */
  takeUp({ message, files = [] }: Entry): Promise<void> {
    const { text, asksAck, replyTo, missing } = this.value;
    this.edit({
      text: [text, message.text].filter(Boolean).join("\n"),
      asksAck: asksAck || Boolean(message.ask_ack),
      replyTo: replyTo ?? message.reply_to,
      missing: [...missing, ...files.map((file) => file.name)],
    });
    return this.keeping;
  }

  isEmpty(): boolean {
    return !(this.value.text || this.value.files.length > 0 || this.value.refusal);
  }

  without(gone: Chosen[]): Chosen[] {
    return this.value.files.filter(({ file }) => !gone.some((it) => it.file === file));
  }

  /** Returns whether it is queued. */
  async send(): Promise<boolean> {
    if (this.isSending || !(this.value.text.trim() || this.value.files.length > 0)) return false;
    if (this.value.missing.length > 0) {
      this.refuse("files_missing");
      return false;
    }
    this.isSending = true;
    this.isPreparing = this.value.files.length > 0;
    this.refuse(undefined);
    try {
      return (await this.knowsWhatIsUnclean()) && (await this.queue());
    } catch (error) {
      this.refuse(refusalOf(error));
      return false;
    } finally {
      this.isSending = this.isPreparing = false;
      this.edit({ stored: undefined });
    }
  }

  refuse(refusal?: string): void {
    this.edit({ refusal });
    listRefused();
  }

  /** False if she has tapped before a picture that cannot be cleaned was named. */
  private async knowsWhatIsUnclean(): Promise<boolean> {
    const count = () => this.value.files.filter((it) => it.isPicture && !it.cleanType).length;
    const named = count();
    await this.examining;
    return count() <= named;
  }

  private async queue(): Promise<true> {
    const { text, asksAck, replyTo, files, shrinksPhotos } = this.value;
    const message = { chat: this.chat, text: text.trim(), reply_to: replyTo, ask_ack: asksAck };
    await withFiles(files, { shrinksPhotos, onProgress: (stored) => this.show({ stored }) }, (draft) =>
      // Sending clears the stored draft, which a late keeping would put back.
      this.keeping.then(() =>
        this.isCurrent() ? ask({ send: { ...message, draft } }) : Promise.reject(new Error("the app was locked")),
      ),
    );
    this.isPreparing = false;
    // She may have typed on meanwhile.
    const rest = { text: this.value.text.replace(text, ""), files: this.without(files) };
    const unquoted = this.value.replyTo === replyTo && { replyTo: undefined };
    this.edit({ ...rest, ...unquoted, asksAck: false, shrinksPhotos: true });
    return true;
  }

  /** One request at a time, so that fast typing on a slow disk does not pile up. */
  private async keep(): Promise<void> {
    if (this.hasChanged && this.isCurrent()) {
      this.hasChanged = false;
      const { text, asksAck, replyTo, files, missing } = this.value;
      const message = { text, ask_ack: asksAck, reply_to: replyTo };
      const refusal = this.isPreparing ? "cut_short" : this.value.refusal;
      const written = { message, refusal, file_names: [...missing, ...files.map(({ file }) => file.name)] };
      const isKept = await ask({ keep: { chat: this.chat, written } }).catch(() => false);
      this.show({ isUnsaved: !isKept });
    }
  }

  private show(change: Partial<Contents>): void {
    this.set({ ...this.value, ...change });
  }

  private isCurrent(): boolean {
    return drafts.get(keyOf(this.chat)) === this;
  }
}

export type { Draft };

export const keyOf = (chat?: Chat | null) => (chat ? `${chat.kind} ${chat.name}` : "");

export function draftOf(open: Open): Draft {
  const draft = drafts.get(keyOf(open.chat)) ?? new Draft(open);
  drafts.set(keyOf(open.chat), draft);
  return draft;
}

export function draftsKept(): Promise<unknown> {
  const all = Promise.all([...drafts.values()].map((draft) => draft.keeping));
  return Promise.race([all, new Promise((resolve) => setTimeout(resolve, KEEPING_MS_MAX))]);
}

/** The store speaks only for the drafts that this page has not opened. */
function listRefused(): void {
  const stored = view.value.screen === "home" ? view.value.refused : [];
  const open = [...drafts.values()].filter((it) => it.value.refusal).map((it) => it.chat);
  refusedChats.set([...open, ...stored.filter((chat) => !drafts.has(keyOf(chat)))]);
}

view.watch(({ screen }) => {
  // Whoever next unlocks or joins in this window need not be she.
  if (screen !== "home") drafts.clear();
  listRefused();
});
