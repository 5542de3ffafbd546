// Tells her pictures by their bytes, since a browser guesses a file's type from its name, and cleans them.

import { Refusal } from "./engine";
import { shrunk } from "./pictures";

const SIDE_MAX = 1_600;
const HEAD_BYTES = 1 << 16;
const JPEG = "image/jpeg";

/** Those that keep their kind, by how they begin. */
const COMMON = [
  [/^\xff\xd8\xff/, JPEG],
  [/^\x89PNG/, "image/png"],
  [/^RIFF.{4}WEBP/s, "image/webp"],
] as const;
/** HEIF and AVIF, TIFF and cameras' raw files, JPEG XL, and BMP. Only some browsers read each. */
const RARE = /^(.{4}ftyp(hei|hev|mif|msf|avif|crx)|II\*\0|MM\0\*|\xff\n|.{4}JXL |BM.{4}\0{4})/s;
/** Drawing one would keep only its first frame. */
const MOVING = /^(GIF8|.{4}ftypavis|\x89PNG.*?\0{3}.acTL|RIFF.{4}WEBPVP8X.*?ANIM.\0{3})/s;

export interface Chosen {
  file: File;
  /** Unknown until it is examined. */
  isPicture?: boolean;
  /** What it becomes, if it can be cleaned. */
  cleanType?: string;
  isConverted?: boolean;
}

export async function examine(file: File): Promise<Chosen> {
  const bytes = await file
    .slice(0, HEAD_BYTES)
    .arrayBuffer()
    .catch(() => new ArrayBuffer(0));
  const head = Array.from(new Uint8Array(bytes), (byte) => String.fromCharCode(byte)).join("");
  if (MOVING.test(head)) return { file, isPicture: true };
  const [, cleanType] = COMMON.find(([start]) => start.test(head)) ?? [];
  if (!RARE.test(head)) return { file, isPicture: !!cleanType, cleanType };
  const bitmap = await createImageBitmap(file).catch(() => null);
  bitmap?.close();
  return bitmap ? { file, isPicture: true, cleanType: JPEG, isConverted: true } : { file, isPicture: true };
}

/** Smaller, and with nothing but its pixels. */
export async function cleaned({ file, cleanType, isConverted }: Chosen): Promise<File> {
  // It must not go with its place after all.
  const picture = await shrunk(file, SIDE_MAX, cleanType).catch(() => Promise.reject(new Refusal("bad_photo")));
  return new File([picture], isConverted ? file.name.replace(/(\.\w+)?$/, ".jpg") : file.name, { type: picture.type });
}
