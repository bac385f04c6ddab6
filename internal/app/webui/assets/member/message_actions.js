// What a member can do with a message.

import { confirmAction } from '../shared/controls.js';
import { formatTime, sharedStrings } from '../shared/locale.js';
import { focusElement, renderPage, showToast } from '../shared/page.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { updateDraft } from './drafts.js';
import { renderAuthor } from './names.js';
import { openReportDialog } from './reports.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
import { openMenu } from './touch.js';
/** @import { Message } from './api.js' */
/** @import { MessageProps } from './message.js' */
/** @import { MenuAction } from './touch.js' */

/** @param {Message['state']} state */
export function isUnsent(state) {
  return state === 'failed' || state === 'cancelled' || state === 'held';
}

/** @param {MessageProps} props */
export function listMessageActions({ message, canSend, isReported }) {
  const { id, direction, state } = message;
  const isFinal = state === 'delivered' || isUnsent(state);
  /** @type {(MenuAction & {isAvailable: boolean})[]} */
  const actions = [
    { name: 'report', icon: 'flag', label: strings.report, isAvailable: direction === 'in' && !isReported,
      run: () => openReportDialog(id) },
    { name: 'reply', icon: 'reply', label: strings.reply, isAvailable: canSend && !isUnsent(state), run: () => startReply(message) },
    {
      name: 'cancel', icon: 'close', label: strings.cancelMessage, isAvailable: !isFinal && !message.is_cancelling,
      run: () => applyChange('cancelMessage', { id }),
    },
    { name: 'delete', icon: 'trash', label: strings.deleteMessage, isAvailable: isFinal, run: () => confirmDeletion(message) },
  ];
  return actions.filter(({ isAvailable }) => isAvailable);
}

/** @param {Message} message */
function startReply(message) {
  updateDraft(message.conversation_id, { replyTo: message });
  renderPage();
  focusElement('#composer');
}

/** @param {Message} message */
function confirmDeletion(message) {
  const deleteMessage = () => applyChange('deleteMessage', { id: message.id });
  confirmAction(strings.deleteMessage, strings.deleteMessageHint, deleteMessage, renderPreview(message));
}

/** @param {Message} message */
function renderPreview(message) {
  return h('div', { class: 'stack compact report-preview' },
    h('p', { class: 'row wrap' }, renderAuthor(message), h('small', {}, formatTime(message.time))),
    h('p', { class: 'evidence' }, renderText(message.text)));
}

/** @param {MessageProps} props A long press selects no text and shows no tooltip, so the menu has Copy and the state's meaning. */
export function openMessageMenu(props) {
  const { message } = props;
  const copyText = () => navigator.clipboard.writeText(message.text).then(() => showToast(sharedStrings.copied));
  /** @type {MenuAction} */
  const copyAction = { name: 'copy', icon: 'copy', label: sharedStrings.copy, run: copyText };
  return openMenu(strings.messageActions, () => [copyAction, ...listMessageActions(props)], [
    renderPreview(message), message.direction === 'out' && h('small', {}, strings.messageStateHints[message.state]),
  ]);
}
