// Turns a picture into the renditions of a photo, with the browser's codecs. Only pixels pass through a canvas, so no metadata remains.

import { isAnimation } from './picture_formats.js';

/** @typedef {{maxSize: number, maxSidePixels: number, qualities: number[]}} RenditionLimits The qualities ascend. */
/** @typedef {{data: Blob, preview: Blob, placeholder: string}} Photo The placeholder is RGB, in base64. */

/** The size is client.TargetPhotoSize. The others keep small print legible: see journal/page-attachments.md. */
const photoLimits = { maxSize: 104_448, maxSidePixels: 1800, qualities: [0.25, 0.35, 0.5, 0.7, 0.85] };
/** The size is client.DetailedPhotoSize. */
const detailedLimits = { ...photoLimits, maxSize: 168_960 };
/** The size is client.TargetPreviewSize. */
const previewLimits = { maxSize: 9216, maxSidePixels: 400, qualities: [0.35, 0.5, 0.7] };
/** A decoded picture takes 4 bytes for each pixel. A phone's camera makes up to 108 million by default. */
const maxSourcePixelCount = 110_000_000;
/** A phone's screen is up to this much taller than wide. A taller picture is sliced, because a photo's sides are limited. */
const maxSliceAspectRatio = 2.5, maxSliceCount = 10;
export const placeholderSidePixels = 4;

/**
 * Returns one photo, or several for a scrolling screenshot. Returns none if file is no still picture that this browser decodes, if it
 * has too many pixels, or unless canReadCanvas.
 * @param {Blob} file Its content decides its type. Without a declared type, a browser accepts raster formats, and never SVG.
 * @param {boolean} isDetailed
 */
export async function preparePhotos(file, isDetailed = false) {
  const image = new Image();
  image.src = URL.createObjectURL(file.slice(0, file.size, 'application/octet-stream'));
  try {
    // Loading reads only the header, and drawing applies the orientation.
    await new Promise((resolve, reject) => Object.assign(image, { onload: resolve, onerror: reject }));
    const { naturalWidth: width, naturalHeight: height } = image;
    if (width * height > maxSourcePixelCount || await isAnimation(file) || !canReadCanvas()) return [];
    const photos = [];
    for (const [top, sliceHeight] of listSlices(width, height)) {
      const canvas = drawScaled(image, [0, top, width, sliceHeight], ...fitSize(width, sliceHeight, photoLimits.maxSidePixels));
      photos.push({ data: await encodeRendition(canvas, isDetailed ? detailedLimits : photoLimits), ...await encodePreview(canvas) });
    }
    return photos;
  } catch {
    return [];
  } finally {
    URL.revokeObjectURL(image.src);
  }
}

/** A browser that resists fingerprinting returns random data in place of a canvas's pixels. Others change only their lowest bits. */
export function canReadCanvas() {
  const side = 8, color = [40, 120, 200, 255], tolerance = 8;
  const context = getContext(new OffscreenCanvas(side, side));
  context.fillStyle = `rgb(${color.slice(0, 3)})`;
  context.fillRect(0, 0, side, side);
  return context.getImageData(0, 0, side, side).data.every((value, index) => Math.abs(value - (color[index % 4] ?? 0)) <= tolerance);
}

/**
 * Consecutive slices overlap, so that each line of text is whole in one of them.
 * @param {number} width
 * @param {number} height
 * @returns {[top: number, height: number][]}
 */
function listSlices(width, height) {
  const maxHeight = Math.max(maxSliceAspectRatio * width, photoLimits.maxSidePixels);
  const count = Math.min(Math.ceil(height / maxHeight), maxSliceCount), overlap = Math.ceil(width / 10);
  const step = (height - overlap) / count;
  return Array.from({ length: count }, (_, index) => [Math.floor(index * step), Math.round(step + overlap)]);
}

/**
 * Returns a preview and a placeholder of the pixels of a stored photo. It rejects if this browser cannot decode that.
 * @param {Blob} photo The client has bounded its sides.
 */
export async function derivePhotoPreview(photo) {
  const bitmap = await createImageBitmap(photo), { width, height } = bitmap;
  const canvas = drawScaled(bitmap, [0, 0, width, height], width, height);
  bitmap.close();
  return encodePreview(canvas);
}

/** @param {OffscreenCanvas} canvas */
async function encodePreview(canvas) {
  const preview = await encodeRendition(canvas, previewLimits);
  const side = placeholderSidePixels;
  const pixels = getContext(scaleCanvas(canvas, side, side)).getImageData(0, 0, side, side).data;
  return { preview, placeholder: btoa(String.fromCharCode(...pixels.filter((_, index) => index % 4 < 3))) };
}

/**
 * Returns a JPEG at the largest size at which the lowest quality fits, and at the highest quality that fits at that size.
 * @param {OffscreenCanvas} source
 * @param {RenditionLimits} limits
 */
async function encodeRendition(source, { maxSize, maxSidePixels, qualities }) {
  for (let side = Math.min(maxSidePixels, Math.max(source.width, source.height)); ;) {
    const canvas = scaleCanvas(source, ...fitSize(source.width, source.height, side));
    /** @type {Blob | undefined} */
    let fitting;
    for (const quality of qualities) {
      const encoded = await canvas.convertToBlob({ type: 'image/jpeg', quality });
      if (encoded.size > maxSize) {
        side *= 0.98 * Math.sqrt(maxSize / encoded.size); // The size is about proportional to the area.
        break;
      }
      fitting = encoded;
    }
    if (fitting) return fitting;
  }
}

/**
 * @param {number} width
 * @param {number} height
 * @param {number} maxSide
 * @returns {[width: number, height: number]}
 */
function fitSize(width, height, maxSide) {
  const scale = Math.min(1, maxSide / Math.max(width, height));
  return [Math.max(1, Math.round(width * scale)), Math.max(1, Math.round(height * scale))];
}

/**
 * Scales by at most a half in each step, because a browser's filter may read only the four nearest pixels.
 * @param {OffscreenCanvas} source
 * @param {number} width
 * @param {number} height
 */
function scaleCanvas(source, width, height) {
  let canvas = source;
  while (canvas.width !== width || canvas.height !== height) {
    canvas = drawScaled(canvas, [0, 0, canvas.width, canvas.height],
      Math.max(width, Math.ceil(canvas.width / 2)), Math.max(height, Math.ceil(canvas.height / 2)));
  }
  return canvas;
}

/**
 * @param {CanvasImageSource} source
 * @param {[left: number, top: number, width: number, height: number]} region
 * @param {number} width
 * @param {number} height
 */
function drawScaled(source, region, width, height) {
  const canvas = new OffscreenCanvas(width, height), context = getContext(canvas);
  Object.assign(context, { fillStyle: 'white', imageSmoothingQuality: 'high' }); // JPEG would show a transparent area as black.
  context.fillRect(0, 0, width, height);
  context.drawImage(source, ...region, 0, 0, width, height);
  return canvas;
}

/** @param {OffscreenCanvas} canvas */
function getContext(canvas) {
  return /** @type {OffscreenCanvasRenderingContext2D} */ (canvas.getContext('2d', { willReadFrequently: true }));
}
