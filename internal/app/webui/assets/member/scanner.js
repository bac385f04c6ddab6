// Reads a QR code from the camera or from a picture. The decoder loads on demand, and no image leaves the page.

import { renderBanner, renderButton, renderField } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { openDialog } from '../shared/page.js';
import { waitMilliseconds } from '../shared/rpc.js';
import { useLayoutEffect, useRef, useState } from '../shared/vendor/hooks.js';
import { h } from '../shared/vendor/preact.js';
import { strings } from './strings/index.js';

const frameIntervalMs = 120;
const frameTimeLimitMs = 40;
const pictureTimeLimitMs = 1000;
/** A larger image is scaled down. A join link has about 75 modules on a side. */
const maxSidePixels = 1600;

/**
 * Renders a textarea for a code, with the buttons that fill it from the camera or the clipboard.
 * @param {string} label
 * @param {import('../shared/vendor/preact.js').Attributes<'textarea'>} attributes
 * @param {string} [hint]
 */
export function renderCodeField(label, attributes, hint) {
  return h(CodeField, { label, attributes, hint });
}

/** @param {{label: string, attributes: import('../shared/vendor/preact.js').Attributes<'textarea'>, hint?: string}} props */
function CodeField({ label, attributes, hint }) {
  const ref = useRef(/** @type {HTMLTextAreaElement | null} */ (null));
  const fillField = (/** @type {string} */ text) => text && ref.current && (ref.current.value = text);
  const pasteText = () => navigator.clipboard.readText().then(fillField, () => ref.current?.focus()); // The member can paste there.
  return h('div', { class: 'stack compact' },
    renderField(label, { ref, class: 'code', rows: 2, required: true, autocapitalize: 'none', ...attributes }, hint),
    h('div', { class: 'row wrap' },
      renderButton([renderIcon('scan'), strings.scanCode], () => scanCode().then(fillField), { class: 'button small' }),
      renderButton(strings.pasteCode, pasteText, { class: 'button small' })));
}

/** @returns {Promise<string>} The text of a QR code of Hush, or '' if the member cancels. */
export async function scanCode() {
  let result = '';
  await openDialog(strings.scanCode, (closeDialog) => h(Scanner, {
    onResult: (text) => {
      result = text;
      closeDialog();
    },
  }));
  return result;
}

/**
 * @param {CanvasImageSource} source
 * @param {number} width
 * @param {number} height
 * @param {number} timeLimit In milliseconds, for the decoder's retries.
 * @returns {Promise<string>} It is '' if source has no readable code.
 */
async function decodeImage(source, width, height, timeLimit) {
  const { default: decodeQR } = await import('../shared/vendor/qr_decode.js');
  const scale = Math.min(1, maxSidePixels / Math.max(width, height));
  const canvas = Object.assign(document.createElement('canvas'), { width: Math.round(width * scale), height: Math.round(height * scale) });
  const context = /** @type {CanvasRenderingContext2D} */ (canvas.getContext('2d', { willReadFrequently: true }));
  context.fillStyle = 'white'; // A picture may be transparent.
  context.fillRect(0, 0, canvas.width, canvas.height);
  context.drawImage(source, 0, 0, canvas.width, canvas.height);
  try {
    return decodeQR(context.getImageData(0, 0, canvas.width, canvas.height), { effort: Infinity, timeLimit });
  } catch {
    return '';
  }
}

/**
 * Passes the text of each frame to onText, and releases the camera once signal aborts.
 * @param {HTMLVideoElement} video
 * @param {AbortSignal} signal
 * @param {(text: string) => void} onText
 */
async function scanCamera(video, signal, onText) {
  const stream = await navigator.mediaDevices.getUserMedia({ video: { facingMode: 'environment', width: { ideal: 1280 } } });
  try {
    video.srcObject = stream;
    for (; !signal.aborted; await waitMilliseconds(frameIntervalMs)) {
      const text = video.videoWidth > 0 && await decodeImage(video, video.videoWidth, video.videoHeight, frameTimeLimitMs);
      if (text && !signal.aborted) onText(text);
    }
  } finally {
    for (const track of stream.getTracks()) track.stop();
  }
}

/** @param {{onResult: (text: string) => void}} props */
function Scanner({ onResult }) {
  const ref = useRef(/** @type {HTMLVideoElement | null} */ (null));
  const [hasCamera, setHasCamera] = useState(true);
  const [warning, setWarning] = useState('');
  const acceptText = (/** @type {string} */ text) => (/hush-/i.test(text) ? onResult(text) : setWarning(strings.foreignQRCode));
  useLayoutEffect(() => {
    const controller = new AbortController();
    if (ref.current) scanCamera(ref.current, controller.signal, acceptText).catch(() => setHasCamera(false));
    return () => controller.abort();
  }, []);
  /** @param {Event} event */
  const scanPicture = async (event) => {
    const file = /** @type {HTMLInputElement} */ (event.target).files?.[0];
    const bitmap = file && await createImageBitmap(file).catch(() => undefined);
    const text = bitmap && await decodeImage(bitmap, bitmap.width, bitmap.height, pictureTimeLimitMs);
    if (text) acceptText(text);
    else setWarning(strings.noQRCode);
  };
  return [
    hasCamera
      ? [h('video', { ref, class: 'camera', autoplay: true, muted: true, playsInline: true, 'aria-hidden': true }),
        h('p', {}, strings.scanHint)]
      : renderBanner('neutral', strings.noCamera),
    h('div', { role: 'alert' }, warning && renderBanner('warning', warning)),
    renderField(strings.choosePicture, { type: 'file', accept: 'image/*', onChange: scanPicture }),
  ];
}
