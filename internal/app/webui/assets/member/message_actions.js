// What a member can do with a message.

import { confirmAction } from '../shared/controls.js';
import { formatTime } from '../shared/locale.js';
import { focusElement, renderPage } from '../shared/page.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { updateDraft } from './drafts.js';
import { renderAuthor } from './names.js';
import { openReportDialog } from './reports.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
/** @import { IconName } from '../shared/icons.js' */
/** @import { Message } from './api.js' */
/** @import { MessageProps } from './message.js' */

/** @typedef {{name: string, icon: IconName, label: string, isAvailable: boolean, run: () => unknown}} MessageAction */

/** @param {Message['state']} state */
export function isUnsent(state) {
  return state === 'failed' || state === 'cancelled' || state === 'held';
}

/** @param {MessageProps} props */
export function listMessageActions({ message, isGroup, canSend, isReported }) {
  const { id, direction, state } = message;
  const isFinal = state === 'delivered' || isUnsent(state);
  /** @type {MessageAction[]} */
  const actions = [
    { name: 'report', icon: 'flag', label: strings.report, isAvailable: direction === 'in' && !isReported, run: () => openReportDialog(id) },
    { name: 'reply', icon: 'reply', label: strings.reply, isAvailable: canSend && !isUnsent(state), run: () => startReply(message) },
    {
      name: 'cancel', icon: 'close', label: strings.cancelMessage, isAvailable: !isFinal && !message.is_cancelling,
      run: () => applyChange('cancelMessage', { id }),
    },
    { name: 'delete', icon: 'trash', label: strings.deleteMessage, isAvailable: isFinal, run: () => confirmDeletion(message, isGroup) },
  ];
  return actions.filter(({ isAvailable }) => isAvailable);
}

/** @param {Message} message */
function startReply(message) {
  updateDraft(message.conversation_id, { replyTo: message });
  renderPage();
  focusElement('#composer');
}

/**
 * @param {Message} message
 * @param {boolean} isGroup
 */
function confirmDeletion(message, isGroup) {
  const deleteMessage = () => applyChange('deleteMessage', { id: message.id });
  confirmAction(strings.deleteMessage, strings.deleteMessageHint, deleteMessage, renderPreview(message, isGroup));
}

/**
 * @param {Message} message
 * @param {boolean} isGroup
 */
function renderPreview(message, isGroup) {
  return h('div', { class: 'stack compact report-preview' },
    h('p', { class: 'row wrap' }, renderAuthor(message, isGroup), h('small', {}, formatTime(message.time))),
    h('p', { class: 'evidence' }, renderText(message.text)));
}
