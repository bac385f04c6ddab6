// A message's photo, voice note or file. The client has checked a photo's and a voice note's type by content, and a photo's pixel count.
// Any other file is never opened here: it can only be saved.

import { downloadFile, renderButton } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { formatDuration, formatSize, formatTime } from '../shared/locale.js';
import { postRequest } from '../shared/rpc.js';
import { renderText } from '../shared/text.js';
import { useLayoutEffect, useRef, useState } from '../shared/vendor/hooks.js';
import { h } from '../shared/vendor/preact.js';
import { useBlobURL } from './blob_url.js';
import { placeholderSidePixels } from './photo.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
/** @import { Attachment, Message } from './api.js' */

/** @typedef {{id: string, attachment: Attachment}} AttachmentProps The ID is its message's. */

/** A bubble crops a photo to this range of width over height. */
const minAspectRatio = 0.7, maxAspectRatio = 2.5;

/** @param {number} milliseconds */
export function formatClock(milliseconds) {
  const seconds = Math.round(milliseconds / 1000);
  return `${Math.floor(seconds / 60)}:${String(seconds % 60).padStart(2, '0')}`;
}

/** @param {Attachment} attachment Whether this device has the whole file. */
export function hasFile({ state }) {
  return state === 'complete' || state === 'uploading';
}

/**
 * @param {'readFile' | 'readPreview'} method
 * @param {string} id
 * @param {string} type
 */
export async function readRendition(method, id, type) {
  return new Blob([await (await postRequest(method, JSON.stringify({ id }))).arrayBuffer()], { type });
}

/** @param {AttachmentProps} props With this type, a browser saves the file, whatever it holds. */
export async function saveFile({ id, attachment }) {
  downloadFile(attachment.name, await readRendition('readFile', id, 'application/octet-stream'));
}

/**
 * Returns the URL of the best rendition of a photo that this device has.
 * @param {AttachmentProps} props
 * @param {boolean} isNeeded
 */
export function usePhotoURL({ id, attachment }, isNeeded = true) {
  const method = isNeeded && (hasFile(attachment) ? 'readFile' : attachment.has_preview && 'readPreview');
  return useBlobURL(() => (method ? readRendition(method, id, 'image/jpeg') : undefined), [id, method]);
}

/** Returns a ref, and whether its element has come within a screen of the history's visible part. */
function useApproach() {
  const ref = useRef(/** @type {HTMLSpanElement | null} */ (null));
  const [isNear, setIsNear] = useState(false);
  useLayoutEffect(() => {
    const observer = new IntersectionObserver((entries) => entries.some(({ isIntersecting }) => isIntersecting) && setIsNear(true),
      { root: ref.current?.closest('.history'), rootMargin: '100% 0px' });
    if (ref.current) observer.observe(ref.current);
    return () => observer.disconnect();
  }, []);
  return { ref, isNear };
}

/** @param {AttachmentProps} props Its size is known before any rendition arrives, so the history does not move. */
export function PhotoThumbnail(props) {
  const { width = 1, height = 1, placeholder = '' } = props.attachment;
  const { ref, isNear } = useApproach(), canvas = useRef(/** @type {HTMLCanvasElement | null} */ (null));
  const src = usePhotoURL(props, isNear), side = placeholderSidePixels;
  useLayoutEffect(() => {
    const colors = atob(placeholder), pixels = new ImageData(side, side);
    pixels.data.set(pixels.data.map((_, index) => (index % 4 === 3 ? 255 : colors.charCodeAt(index - (index >> 2)))));
    canvas.current?.getContext('2d', { willReadFrequently: true })?.putImageData(pixels, 0, 0);
  }, [placeholder]);
  const aspectRatio = String(Math.min(Math.max(width / height, minAspectRatio), maxAspectRatio));
  return h('span', { ref, class: 'photo', style: { aspectRatio } },
    h('canvas', { ref: canvas, width: side, height: side, 'aria-hidden': true }),
    src && h('img', { src, alt: strings.attachmentKinds.photo, decoding: 'async', draggable: false }));
}

/** @param {AttachmentProps} props The browser decodes nothing until the member plays it. */
function VoicePlayer({ id, attachment }) {
  const { ref, isNear } = useApproach();
  const [hasFailed, setHasFailed] = useState(false);
  const src = useBlobURL(() => (isNear ? readRendition('readFile', id, attachment.media_type) : undefined), [id, isNear]);
  /** @param {Event} event */
  const onPlay = ({ target }) => document.querySelectorAll('audio').forEach((other) => other !== target && other.pause());
  return h('span', { ref, class: 'voice' }, hasFailed ? h('small', { class: 'failure' }, strings.unplayableVoice) : h('audio', {
    src, controls: true, preload: 'none', 'aria-label': strings.attachmentKinds.voice, onPlay, onError: () => setHasFailed(true),
  }));
}

/** @param {AttachmentProps} props */
function WholePhoto(props) {
  const { width = 1, height = 1 } = props.attachment;
  return h('img', { src: usePhotoURL(props), alt: strings.attachmentKinds.photo, style: { aspectRatio: `auto ${width} / ${height}` } });
}

/** @param {AttachmentProps} props Its file is downloaded. Renders nothing unless that is a photo or a voice note. */
export function renderWholeMedia(props) {
  const { kind } = props.attachment;
  return kind !== 'file' && h(kind === 'photo' ? WholePhoto : VoicePlayer, props);
}

/**
 * @param {AttachmentProps} props
 * @param {number} tabIndex
 * @param {() => unknown} openPhoto
 */
export function renderAttachment(props, tabIndex, openPhoto) {
  const { attachment } = props, { kind, name, size, duration_ms = 0 } = attachment;
  if (kind === 'photo') {
    return h('div', { class: 'attachment' },
      renderButton(h(PhotoThumbnail, props), openPhoto, { class: 'photo-button', 'aria-label': strings.openPhoto, tabIndex }),
      renderTransfer(props, tabIndex));
  }
  const isVoice = kind === 'voice';
  return h('div', { class: 'attachment' },
    h('div', { class: 'row' }, renderIcon(isVoice ? 'microphone' : 'file'),
      h('span', { class: 'grow' }, isVoice ? strings.attachmentKinds.voice : h('span', { class: 'file-name' }, renderText(name)), ' ',
        h('small', {}, isVoice ? formatClock(duration_ms) : formatSize(size))),
      !isVoice && hasFile(attachment) && renderButton(strings.save, () => saveFile(props), { class: 'button small', tabIndex })),
    isVoice && hasFile(attachment) && h(VoicePlayer, props),
    renderTransfer(props, tabIndex));
}

/**
 * @param {AttachmentProps} props
 * @param {number} tabIndex
 */
export function renderTransfer({ id, attachment }, tabIndex = 0) {
  const { state, size, transferred_size = 0, seconds_left, problem, retry_at } = attachment;
  if (state === 'complete') return null;
  if (state === 'unavailable' || state === 'invalid') return h('small', { class: 'failure' }, strings.attachmentFailures[state]);
  if (state === 'available') {
    return [
      renderButton([renderIcon('download'), strings.downloadFile(formatSize(size))], () => applyChange('requestFile', { id }),
        { class: 'button small', tabIndex }),
      problem && h('small', {}, strings.transferProblems[problem]),
    ];
  }
  const label = strings.transfers[state];
  const detail = problem ? [strings.transferProblems[problem], retry_at && strings.retryAt(formatTime(retry_at))]
    : [label, seconds_left && strings.timeLeft(formatDuration(seconds_left, true))];
  return h('div', { class: 'transfer' },
    h('progress', { max: size, value: transferred_size, 'aria-label': label }), h('small', {}, detail.filter(Boolean).join(' · ')));
}

/** @param {Pick<Message, 'attachment'>} message */
export function describeAttachment({ attachment }) {
  return attachment ? (attachment.kind === 'file' && attachment.name) || strings.attachmentKinds[attachment.kind] : '';
}
