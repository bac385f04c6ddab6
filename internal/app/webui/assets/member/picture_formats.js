// Recognizes the pictures that must not simply become a photo or a file. Package photo has the same rules for the commands.

/** An animation of this size is over the limit of a file. */
const maxInspectedSize = 4 << 20;
/** The signatures of JPEG, JPEG XL, PNG, WebP, HEIC, AVIF, TIFF and raw images. */
const picturePattern =
  /^(\xff[\xd8\n]|\x89PNG|RIFF.{4}WEBP|.{4}(ftyp(he|mif|msf|avi|crx)|JXL )|II([*+U]\0|R[OS])|MM(\0[*+]|OR)|FUJIFILM)/s;
/** The control block that precedes each frame of an animated GIF. */
const gifFramePattern = /\x21\xf9\x04.{4}\0[\x21\x2c]/gs;

/**
 * Returns a string with one character for each of the first size bytes of file.
 * @param {Blob} file
 * @param {number} size
 */
async function readBytes(file, size) {
  return new TextDecoder('utf-16').decode(Uint16Array.from(new Uint8Array(await file.slice(0, size).arrayBuffer())));
}

/** @param {Blob} file Returns whether it has a format in which a camera records the location. */
export async function isCameraFormat(file) {
  return picturePattern.test(await readBytes(file, 12));
}

/** @param {Blob} file Returns whether a canvas would get only the first of its frames. */
export async function isAnimation(file) {
  const header = await readBytes(file, 4096);
  if (header.startsWith('GIF8')) return ((await readBytes(file, maxInspectedSize)).match(gifFramePattern) ?? []).length > 1;
  if (header.startsWith('\x89PNG')) {
    const chunks = (header.includes('IDAT') ? header : await readBytes(file, maxInspectedSize)).split('IDAT', 1)[0] ?? '';
    return /\0\0\0\x08acTL(?!\0\0\0\x01)/.test(chunks);
  }
  return /^.{4}ftyp(avis|msf1)/s.test(header) || (/^RIFF.{4}WEBPVP8X/s.test(header) && (header.charCodeAt(20) & 2) !== 0);
}
