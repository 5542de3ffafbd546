// Showing others' pictures, and making her own smaller.

/** Only kinds that cannot hold a script. A browser runs nothing that it is given under one of these types. */
const SAFE_TYPES = ["image/jpeg", "image/png", "image/webp", "image/gif"];
/** A small file can claim more than a phone has memory for. This is what a camera with 50 megapixels takes. */
const PIXELS_MAX = 52e6;
const QUALITY = 0.8;
/** Some browsers add a little noise, which does a photo no harm. */
const WHITE_MIN = 240;

export const isPicture = (type: string) => SAFE_TYPES.includes(type);

/** An address to show it by, unless it is no picture or too large. Loading reads its size, and not yet its pixels. */
export function addressOf(picture: Blob): Promise<string | null> {
  const image = Object.assign(new Image(), { src: URL.createObjectURL(picture) });
  return new Promise((resolve) => {
    image.onload = image.onerror = () => {
      const pixels = image.naturalWidth * image.naturalHeight;
      if (pixels > 0 && pixels <= PIXELS_MAX) return resolve(image.src);
      URL.revokeObjectURL(image.src);
      resolve(null);
    };
  });
}

/** Drawn anew with no longer side, which leaves out where and when it was taken. */
export async function shrunk(picture: Blob, sideMax: number, type = "image/jpeg"): Promise<Blob> {
  const bitmap = await createImageBitmap(picture);
  const scale = Math.min(1, sideMax / Math.max(bitmap.width, bitmap.height));
  const side = (pixels: number) => Math.max(1, Math.round(pixels * scale));
  const canvas = new OffscreenCanvas(side(bitmap.width), side(bitmap.height));
  const whole = [0, 0, canvas.width, canvas.height] as const;
  const pen = Object.assign(canvas.getContext("2d")!, { fillStyle: "white", imageSmoothingQuality: "high" });
  pen.fillRect(...whole);
  // A browser that resists fingerprinting gives made-up pixels, and no error.
  if (pen.getImageData(...whole).data.some((value) => value < WHITE_MIN)) throw new Error("the canvas is not readable");
  if (type !== "image/jpeg") pen.clearRect(...whole);
  pen.drawImage(bitmap, ...whole);
  bitmap.close();
  return canvas.convertToBlob({ type, quality: QUALITY });
}
