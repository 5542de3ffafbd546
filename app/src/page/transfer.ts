// Moves files between the browser and the engine, a piece at a time.

import type { NamedFile } from "../protocol";
import { ask, Refusal, suggest } from "./engine";
import { cleaned, type Chosen } from "./photos";
import { isPicture, shrunk } from "./pictures";
import { plainName } from "./words";

const PIECE_BYTES = 1 << 20;
const THUMBNAIL_SIDE_MAX = 480;
/** A browser may ask where to save before it reads the address. */
const SAVING_MS = 60_000;
const ANY_TYPE = "application/octet-stream";

let drafts = 0;

const pieceCount = (bytes: number) => Math.max(1, Math.ceil(bytes / PIECE_BYTES));

/** Copies the files into the store for `send`, and takes them out again unless that queues them. */
export async function withFiles(
  files: Chosen[],
  { shrinksPhotos, onProgress }: { shrinksPhotos: boolean; onProgress: (share: number) => void },
  send: (draft: number) => Promise<unknown>,
): Promise<void> {
  const draft = ++drafts;
  try {
    for (const [place, chosen] of files.entries()) {
      onProgress(place / files.length);
      const file = shrinksPhotos && chosen.cleanType ? await cleaned(chosen) : chosen.file;
      const thumbnail = isPicture(file.type) ? await shrunk(file, THUMBNAIL_SIDE_MAX).catch(() => null) : null;
      const named = { name: file.name, media_type: file.type.split(";")[0] || ANY_TYPE, bytes: file.size };
      await ask({ attach: { draft, file: named } }, await bytesOf(thumbnail ?? new Blob()));
      for (let index = 0; index < pieceCount(file.size); index++) {
        await ask({ add_piece: { draft } }, await bytesOf(file.slice(index * PIECE_BYTES, (index + 1) * PIECE_BYTES)));
        onProgress((place + (index + 1) / pieceCount(file.size)) / files.length);
      }
    }
    await send(draft);
  } catch (error) {
    suggest({ detach: { draft } });
    throw error;
  }
}

async function bytesOf(blob: Blob) {
  const buffer = await blob.arrayBuffer().catch(() => Promise.reject(new Refusal("unreadable")));
  return new Uint8Array(buffer);
}

export async function read({ number, bytes }: NamedFile): Promise<Blob> {
  const pieces = [];
  for (let index = 0; index < pieceCount(bytes); index++) {
    pieces.push(new Blob([await ask({ read_piece: { file: number!, index } })]));
  }
  return new Blob(pieces);
}

/** Never under its own type, since a browser would run a script in some, with this page's rights. */
export function save(content: Blob, name: string): void {
  const href = URL.createObjectURL(new Blob([content], { type: ANY_TYPE }));
  Object.assign(document.createElement("a"), { href, download: plainName(name) }).click();
  setTimeout(() => URL.revokeObjectURL(href), SAVING_MS);
}
