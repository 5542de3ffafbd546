// Files from phones. A picture is known by its first bytes, and anything else can only be saved.

import { el } from "./dom.js";
import { call } from "./login.js";
import { button, desk, name } from "./parts.js";
import { failure, inert, size, t } from "./words.js";

const PICTURE_BYTES_MAX = 12e6;
const PICTURES_A_REPORT_MAX = 6;
const PICTURES_KEPT_MAX = 300;
const DOWNLOAD_MS_MAX = 3_600_000;
// No SVG, which can hold a script.
const PICTURES = [
  [/^\xff\xd8\xff/, "image/jpeg"],
  [/^\x89PNG\r\n/, "image/png"],
  [/^GIF8[79]a/, "image/gif"],
  [/^RIFF.{4}WEBP/s, "image/webp"],
];

/** By path: a picture's address, or null while it is coming or if it is none. */
const pictures = new Map();
const failures = new Map();

export function forgetFiles() {
  pictures.forEach((url) => URL.revokeObjectURL(url));
  pictures.clear();
  failures.clear();
}

// Not as a blob, which a browser may put on its disk.
const download = (path) => call(path, undefined, { read: (answer) => answer.arrayBuffer(), ms: DOWNLOAD_MS_MAX });

async function fetchPicture(path) {
  pictures.set(path, null);
  for (const [oldest, url] of [...pictures].slice(0, -PICTURES_KEPT_MAX)) (URL.revokeObjectURL(url), pictures.delete(oldest));
  try {
    const bytes = await download(path);
    const start = String.fromCharCode(...new Uint8Array(bytes.slice(0, 12)));
    const [, type] = PICTURES.find(([magic]) => magic.test(start)) ?? [];
    if (!type) return;
    pictures.set(path, URL.createObjectURL(new Blob([bytes], { type })));
    desk.refresh();
  } catch {
    pictures.delete(path);
  }
}

async function save(path, file) {
  try {
    const href = URL.createObjectURL(new Blob([await download(path)], { type: "application/octet-stream" }));
    el("a", { href, download: inert(file.name) }).click();
    setTimeout(() => URL.revokeObjectURL(href), 10_000);
    failures.delete(path);
  } catch (error) {
    failures.set(path, error);
  }
  desk.refresh();
}

function enlarge(src, alt) {
  const dialog = el("dialog.picture", { ariaLabel: alt, onclick: () => dialog.close(), onclose: () => dialog.remove() });
  dialog.append(el("img", { src, alt }), button("cancel", t("close")));
  document.body.append(dialog);
  dialog.showModal();
}

export function files({ number, files }) {
  const one = (file, index) => {
    const path = `/v1/entries/${number}/files/${index}`;
    const isStored = file.state === "stored";
    if (isStored && index < PICTURES_A_REPORT_MAX && file.bytes <= PICTURE_BYTES_MAX && !pictures.has(path)) fetchPicture(path);
    const [src, alt] = [pictures.get(path), inert(file.name)];
    const state = file.state === "coming" ? t("file.coming") : t("file.missing", { why: file.state });
    return el(
      "figure",
      src && button("thumbnail", el("img", { src, alt }), () => enlarge(src, alt)),
      el(
        "figcaption",
        name(file.name),
        el("small", size(file.bytes)),
        isStored ? button("link.save", t("file.save"), () => save(path, file)) : el("small", state),
        failures.has(path) && el("small.error", failure(failures.get(path))),
      ),
    );
  };
  return files.length > 0 && el("div.files", files.map(one));
}
