// Renders untrusted text: as text nodes, in a bidirectional isolate, with deceptive characters marked.

import { sharedStrings } from './locale.js';
import { h } from './vendor/preact.js';
/** @import { Content } from './vendor/preact.js' */

/** Controls, and the characters that reorder text or end an isolate. Emoji and right-to-left scripts need none of them. */
const deceptivePattern = /((?![\t\n]|\r\n)[\p{Cc}\u2028-\u202E\u2066-\u2069])/gu;
/** Every character without a glyph, other than a space, a tab or a line feed. */
const invisiblePattern = /((?![ \t\n])[\p{Cc}\p{Cf}\p{Z}\p{Default_Ignorable_Code_Point}\u2800])/gu;
/** A run of characters without a glyph that could push the rest of a text out of sight. */
const blankRunPattern = /([\p{Cc}\p{Cf}\p{Z}\p{Default_Ignorable_Code_Point}\u2800]{40,})/gu;
/** In a reported text with more lines, each line break is shown as a symbol. */
const maxLineCount = 12;
/** A longer reported text states its length, because its end may be below the screen. */
const maxUnlabelledLength = 600;
/** Matches a run of well-formed UTF-8 (RFC 3629), or else captures one byte. */
const utf8Pattern = new RegExp(
  '(?:[\\0-\\x7F]|(?:[\\xC2-\\xDF]|\\xE0[\\xA0-\\xBF]|\\xED[\\x80-\\x9F]|' +
    '(?:[\\xE1-\\xEC\\xEE\\xEF]|\\xF0[\\x90-\\xBF]|[\\xF1-\\xF3][\\x80-\\xBF]|\\xF4[\\x80-\\x8F])[\\x80-\\xBF])[\\x80-\\xBF])+|([^])',
  'g',
);
const decoder = new TextDecoder('utf-8', { ignoreBOM: true });

/**
 * @param {string} character
 * @param {number} digitCount
 */
function formatHexadecimal(character, digitCount) {
  return (character.codePointAt(0) ?? 0).toString(16).toUpperCase().padStart(digitCount, '0');
}

/** @param {string} label */
function renderMark(label) {
  return h('mark', { class: 'code-point', dir: 'ltr', title: sharedStrings.hiddenCharacter }, label);
}

/**
 * @param {string} text
 * @param {RegExp} pattern
 */
function markCharacters(text, pattern) {
  return text.split(pattern).map((part, index) => (index % 2 ? renderMark(`U+${formatHexadecimal(part, 4)}`) : part));
}

/** @param {Content} content */
function renderIsolate(content) {
  return h('bdi', { translate: false }, content); // A browser's translation would upload the text.
}

/** @typedef {{start: number, end: number, wrapContent: (content: Content) => Content}} TextSpan Its offsets count UTF-16 code units. */

/**
 * @param {string} text A name or a message, for reading.
 * @param {TextSpan[]} spans One that overlaps an earlier part of the text's spans is ignored.
 */
export function renderText(text, spans = []) {
  const renderRange = (/** @type {number} */ start, end = text.length) => markCharacters(text.slice(start, end), deceptivePattern);
  let offset = 0;
  const parts = spans.toSorted((first, second) => first.start - second.start).flatMap(({ start, end, wrapContent }) => {
    if (start < offset) return [];
    const rendered = [...renderRange(offset, start), wrapContent(renderRange(start, end))];
    offset = end;
    return rendered;
  });
  return renderIsolate([...parts, ...renderRange(offset)]);
}

/**
 * @param {string} base64
 * @returns {{text: string, invalidByte?: string}[]} An invalid byte has the text U+FFFD, as in Go's JSON.
 */
function decodeRuns(base64) {
  return [...atob(base64).matchAll(utf8Pattern)].map(([run, invalidByte]) =>
    ({ text: invalidByte ? '\uFFFD' : decoder.decode(Uint8Array.from(run, (byte) => byte.charCodeAt(0))), invalidByte }));
}

/** @param {string} base64 */
function decodeText(base64) {
  return decodeRuns(base64).map(({ text }) => text).join('');
}

/** @param {string} base64 A name or a message. */
export function renderEncodedText(base64) {
  return renderUnpaddedText(decodeText(base64));
}

/** @param {string} text It appears as it does in a chat, except that no padding can hide a part of it. */
export function renderUnpaddedText(text) {
  const isFlattened = text.split('\n').length > maxLineCount;
  return renderIsolate(text.split(blankRunPattern).map((part, index) => {
    if (index % 2) return [' ', renderMark(sharedStrings.blankCharacters([...part].length)), ' '];
    return markCharacters(isFlattened ? part.replace(/(\r?\n)+/g, (run) => `${run.replace(/\r?\n/g, '↵')} `) : part, deceptivePattern);
  }));
}

/**
 * Renders reported text as its recipient saw it. If that conceals any byte, the exact characters are one click away.
 * @param {string} base64
 * @param {string} [label]
 */
export function renderEvidence(base64, label) {
  const runs = decodeRuns(base64);
  const isConcealing = runs.some(({ text, invalidByte }) => invalidByte || text.search(invisiblePattern) >= 0);
  const length = [...decodeText(base64)].length;
  return [
    length > maxUnlabelledLength && h('small', {}, sharedStrings.longText(length)),
    // In a dialog it can scroll, for which a keyboard needs the focus.
    h('p', { class: 'evidence', tabIndex: length > maxUnlabelledLength ? 0 : undefined }, label && h('small', {}, label),
      renderEncodedText(base64)),
    isConcealing && h('details', { class: 'exact-text' },
      h('summary', {}, sharedStrings.exactCharacters),
      h('p', { class: 'evidence' }, renderIsolate(runs.map(({ text, invalidByte }) =>
        (invalidByte ? renderMark(`0x${formatHexadecimal(invalidByte, 2)}`) : markCharacters(text, invisiblePattern)))))),
  ];
}

/** @param {string} text A name, for use within a sentence or an attribute. */
export function isolateText(text) {
  return `\u2068${text.replace(deceptivePattern, '\uFFFD')}\u2069`;
}

/** @param {string} base64 */
export function formatBytes(base64) {
  return Array.from(atob(base64), (byte) => formatHexadecimal(byte, 2)).join('').toLowerCase();
}

/** @param {string} fingerprint It appears in groups, and is copied without spaces. */
export function renderFingerprint(fingerprint) {
  return h('code', { class: 'fingerprint', translate: false }, fingerprint.match(/.{1,4}/g)?.map((group) => [h('span', {}, group), h('wbr', {})]));
}
