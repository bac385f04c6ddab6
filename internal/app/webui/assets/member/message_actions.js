// What a member can do with a message.

import { confirmAction } from '../shared/controls.js';
import { sharedStrings } from '../shared/locale.js';
import { focusElement, renderPage, showToast } from '../shared/page.js';
import { h } from '../shared/vendor/preact.js';
import { hasFile, saveFile } from './attachment.js';
import { updateDraft } from './drafts.js';
import { openForwardDialog } from './forward.js';
import { renderPreview } from './message_summary.js';
import { openReportDialog } from './reports.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
import { openMenu } from './touch.js';
/** @import { Message } from './api.js' */
/** @import { MessageProps } from './message.js' */
/** @import { MenuAction } from './touch.js' */

/** With a mouse, these actions also have a button beside the bubble. */
const shortcutNames = ['report', 'reply', 'cancel', 'delete'];

/** @param {Message['state']} state */
export function isUnsent(state) {
  return state === 'failed' || state === 'cancelled' || state === 'held';
}

/** @param {MessageProps} props */
export function listShortcuts(props) {
  const actions = props.isTouchScreen ? [] : listMessageActions(props);
  return shortcutNames.flatMap((name) => actions.filter((action) => action.name === name));
}

/** @param {MessageProps} props */
function listMessageActions({ message, canSend, isReported }) {
  const { id, direction, state, text, attachment } = message;
  const isFinal = state === 'delivered' || isUnsent(state);
  const copyText = () => navigator.clipboard.writeText(text).then(() => showToast(sharedStrings.copied));
  /** @type {(MenuAction & {isAvailable: boolean})[]} */
  const actions = [
    { name: 'reply', icon: 'reply', label: strings.reply, isAvailable: canSend && !isUnsent(state), run: () => startReply(message) },
    { name: 'copy', icon: 'copy', label: sharedStrings.copy, isAvailable: text !== '', run: copyText },
    {
      name: 'forward', icon: 'forward', label: strings.forward, isAvailable: !attachment || hasFile(attachment),
      run: () => openForwardDialog(message),
    },
    {
      name: 'save', icon: 'download', label: strings.saveFile, isAvailable: Boolean(attachment && hasFile(attachment)),
      run: () => attachment && saveFile({ id, attachment }),
    },
    { name: 'report', icon: 'flag', label: strings.report, isAvailable: direction === 'in' && !isReported,
      run: () => openReportDialog(id) },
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

/** @param {MessageProps} props A long press shows no tooltip, so the menu has the state's meaning. */
export function openMessageMenu(props) {
  const { message } = props;
  return openMenu(strings.messageActions, () => listMessageActions(props), [
    renderPreview(message), message.direction === 'out' && h('small', {}, strings.messageStateHints[message.state]),
  ]);
}
