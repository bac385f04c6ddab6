// What a member can do with a message.

import { sharedStrings } from '../shared/locale.js';
import { focusElement, renderPage, showToast } from '../shared/page.js';
import { h } from '../shared/vendor/preact.js';
import { hasFile, saveFile } from './attachment.js';
import { updateDraft } from './drafts.js';
import { confirmDeletion, openEditDialog, openVersionsDialog, reportMessages } from './edits.js';
import { openForwardDialog } from './forward.js';
import { renderPreview } from './message_summary.js';
import { setPinned } from './pins.js';
import { loadResponses, renderReactionPicker, renderReplacedReactions } from './reactions.js';
import { toggleSelection } from './selection.js';
import { findShownMessage, followMessage } from './shown_messages.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
import { openMenu } from './touch.js';
/** @import { IconName } from '../shared/icons.js' */
/** @import { Message } from './api.js' */
/** @import { MessageProps } from './message.js' */
/** @import { MenuAction } from './touch.js' */

/** With a mouse, these actions also have a button beside the bubble. */
const shortcutNames = ['report', 'reply', 'cancel', 'delete'];

/** @param {Message['state']} state */
export function isUnsent(state) {
  return state === 'failed' || state === 'cancelled' || state === 'held';
}

/** @param {MessageProps} props Each version has its own report. The client erases a deleted message once none can be reported. */
export function canReport({ message, isReported }) {
  return message.direction === 'in' && (!isReported || Boolean(message.edit_id || message.is_deleted));
}

/** @param {Message} message Others know of it, and still see it. */
function isPublished({ state, is_deleted }) {
  return state === 'delivered' && !is_deleted;
}

/** @param {MessageProps} props */
export function listShortcuts(props) {
  const actions = props.isTouchScreen ? [] : listMessageActions(props);
  return shortcutNames.flatMap((name) => actions.filter((action) => action.name === name));
}

/**
 * @param {MessageProps} props
 * @returns {MenuAction[]}
 */
function listMessageActions(props) {
  const { message, canSend, isAdmin, isPinned } = props;
  const { id, state, text, attachment, poll, is_deleted } = message;
  const isFinal = state === 'delivered' || isUnsent(state), isOwn = message.direction === 'out';
  const copyText = () => navigator.clipboard.writeText(text).then(() => showToast(sharedStrings.copied));
  const canForward = !is_deleted && !poll && (!attachment || hasFile(attachment));
  const canPin = isAdmin && isPublished(message) && !isPinned && !message.timer_seconds;
  /** @type {[isAvailable: unknown, name: string, icon: IconName, label: string, run: () => unknown][]} */
  const actions = [
    [canSend && !isUnsent(state) && !is_deleted, 'reply', 'reply', strings.reply, () => startReply(message)],
    [text, 'copy', 'copy', sharedStrings.copy, copyText],
    [isOwn && canSend && isPublished(message) && !poll, 'edit', 'edit', strings.editMessage, () => openEditDialog(message)],
    [canForward, 'forward', 'forward', strings.forward, () => openForwardDialog(message)],
    [attachment && hasFile(attachment), 'save', 'download', strings.saveFile, () => attachment && saveFile({ id, attachment })],
    [canPin, 'pin', 'pin', strings.pinMessage, () => setPinned(message.conversation_id, id, true)],
    [isAdmin && isPinned, 'unpin', 'pin', strings.unpinMessage, () => setPinned(message.conversation_id, id, false)],
    [message.edit_id && !is_deleted, 'versions', 'clock', strings.versions, () => openVersionsDialog(message)],
    [canReport(props), 'report', 'flag', strings.report, () => reportMessages(id)],
    [canReport(props), 'select', 'list', strings.selectMessages, () => toggleSelection(message)],
    [!isFinal && !message.is_cancelling, 'cancel', 'close', strings.cancelMessage, () => applyChange('cancelMessage', { id })],
    [isFinal, 'delete', 'trash', strings.deleteMessage, () => confirmDeletion(message, 'deleteMessage')],
    [(isOwn || isAdmin) && canSend && isPublished(message), 'retract', 'trash', strings.deleteForEveryone,
      () => confirmDeletion(message, 'deleteForEveryone')],
  ];
  return actions.filter(([isAvailable]) => isAvailable).map(([, name, icon, label, run]) => ({ name, icon, label, run }));
}

/** @param {Message} message */
function startReply(message) {
  updateDraft(message.conversation_id, { replyTo: message });
  renderPage();
  focusElement('#composer');
}

/**
 * A long press shows no tooltip, so the menu has the state's meaning. It also lists the reactions that the bubble no longer shows.
 * @param {MessageProps} props
 */
export async function openMessageMenu(props) {
  const { id } = props.message;
  const responses = await loadResponses(props.message).catch(() => []); // The event stream reports a lost connection.
  const listActions = () => {
    const message = findShownMessage(id);
    return message ? listMessageActions({ ...props, message }) : [];
  };
  /** @param {() => void} closeDialog */
  const renderSubject = (closeDialog) => {
    const message = findShownMessage(id);
    return [renderPreview(id), message && [
      message.direction === 'out' && h('small', {}, strings.messageStateHints[message.state]),
      props.canRespond && isPublished(message) && renderReactionPicker(message, closeDialog),
      renderReplacedReactions(responses),
    ]];
  };
  await followMessage(props.message, () => openMenu(strings.messageActions, listActions, renderSubject));
}
