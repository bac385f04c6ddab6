// A message as it appears outside its own bubble: in a quote, a list, a dialog or an announcement.

import { formatTime } from '../shared/locale.js';
import { renderText, renderUnpaddedText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { describeAttachment, renderWholeMedia } from './attachment.js';
import { renderAuthor } from './names.js';
import { findShownMessage } from './shown_messages.js';
import { strings } from './strings/index.js';
/** @import { Message } from './api.js' */

/** @param {Message} message */
export function describeDeletion({ removed_by }) {
  return removed_by ? strings.removedMessage : strings.deletedMessage;
}

/** @param {Message} message The result is untrusted text. */
export function summarizeMessage(message) {
  if (message.is_deleted) return describeDeletion(message);
  return [message.poll && strings.kinds.poll, describeAttachment(message), message.text].filter(Boolean).join(' · ');
}

/** @param {Message} message */
export function renderQuote(message) {
  const summary = summarizeMessage(message);
  return [
    h('span', { class: 'author' }, renderAuthor(message)),
    h('span', { class: 'truncate' }, summary ? renderText(summary) : strings.quoteWithheld),
  ];
}

/**
 * @param {string} id A message of followMessage.
 * @param {boolean} isWhole Whether to show all of its text and its media, however long. A bubble crops a photo.
 */
export function renderPreview(id, isWhole = false) {
  const message = findShownMessage(id);
  if (!message) return h('p', {}, strings.errors.not_found);
  const { attachment } = message;
  return h('div', { class: `stack compact ${isWhole ? 'whole-preview' : 'report-preview'}` },
    h('p', { class: 'row wrap' }, renderAuthor(message), h('small', {}, formatTime(message.time))),
    isWhole && attachment && renderWholeMedia({ id, attachment }),
    h('p', { class: 'evidence' }, renderUnpaddedText(summarizeMessage(message))));
}
