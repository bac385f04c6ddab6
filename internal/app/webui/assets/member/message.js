// One message of a history: its author, quote, body and metadata.

import { renderButton, renderIconButton } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { formatDuration, formatTime } from '../shared/locale.js';
import { memoizeComponent } from '../shared/memo.js';
import { renderPage } from '../shared/page.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { renderAttachment } from './attachment.js';
import { openVersionsDialog } from './edits.js';
import { canReport, isUnsent, listShortcuts, openMessageMenu } from './message_actions.js';
import { describeDeletion, renderQuote } from './message_summary.js';
import { getColorClass, getSenderName, renderAuthor } from './names.js';
import { openPhotoViewer } from './photo_viewer.js';
import { renderPoll } from './polls.js';
import { renderReactions } from './reactions.js';
import { renderSelectionBox } from './selection.js';
import { state } from './state.js';
import { applyChange, openConversation } from './store.js';
import { strings } from './strings/index.js';
import { findLinkSpans } from './text_links.js';
import { createLongPressHandlers } from './touch.js';
/** @import { Message, UnsentAction } from './api.js' */

/**
 * All that a row's appearance depends on. A row is rendered again only when one of these changes.
 * @typedef {object} MessageProps
 * @property {Message} message A reload of the history keeps the identity of an unchanged one.
 * @property {boolean} isGroup
 * @property {boolean} canSend
 * @property {boolean} canRespond Whether the member can react and vote, as in a group in which only admins post.
 * @property {boolean} isAdmin
 * @property {boolean} isPinned
 * @property {boolean | undefined} isSelected It is undefined unless the member is selecting messages.
 * @property {boolean} isReported
 * @property {boolean} isReportable Whether its report window is open.
 * @property {boolean} startsRun Whether it is the first of consecutive messages from one sender.
 * @property {boolean} isActive Whether its buttons are in the tab order.
 * @property {boolean} showsSenderId
 * @property {boolean} showsQuotedId
 * @property {boolean} isTouchScreen
 * @property {string} language
 */

const stateIcons = /** @type {const} */ ({
  queued: 'clock', saved: 'check', retrying: 'clock', cancelled: 'close', held: 'alert', delivered: 'doubleCheck', failed: 'alert',
});

export const MessageRow = memoizeComponent((/** @type {MessageProps} */ props) => {
  const { message, isGroup, startsRun, isActive, isSelected } = props;
  const { id, direction, quoted, sender, is_unread } = message;
  const tabIndex = isActive ? 0 : -1, isSelecting = isSelected !== undefined;
  const onFocus = () => {
    if (state.chat) state.chat.activeMessageId = id;
    if (!isActive) renderPage();
  };
  const openActions = () => openMessageMenu(props);
  return h('li', {
    class: `message ${direction} ${message.state}`, tabIndex, onFocus, 'data-message': id, 'data-starts-run': startsRun || undefined,
    'data-is-unread': is_unread || undefined, 'data-timer-pending': Boolean(is_unread && message.timer_seconds) || undefined,
    'data-mentions-me': message.mentions_me || undefined, ...createLongPressHandlers(isSelecting ? undefined : openActions),
  },
  h('div', { class: 'bubble', inert: isSelecting },
    isGroup && direction === 'in' && startsRun
      ? h('p', { class: `author ${getColorClass(sender)}` }, renderAuthor(message))
      : h('p', { class: 'visually-hidden' }, renderText(getSenderName(message))),
    quoted
      ? renderButton(renderQuote(quoted), () => openConversation(message.conversation_id, quoted.id), { class: 'quote', tabIndex })
      : message.reply_to && h('p', { class: 'quote' }, strings.quoteUnavailable),
    renderBody(props, tabIndex),
    renderReactions(message, tabIndex),
    renderMetadata(props, tabIndex),
    renderUnsentAction(props)),
  isSelecting ? canReport(props) && renderSelectionBox(message, isSelected) : h('div', { class: 'message-actions' },
    listShortcuts(props).map(({ name, icon, label, run }) =>
      renderIconButton(icon, label, run, { key: name, class: `icon-button ${name}`, tabIndex })),
    renderIconButton('more', strings.messageActions, openActions, { tabIndex })));
});

/**
 * @param {MessageProps} props
 * @param {number} tabIndex
 */
function renderBody({ message, canRespond }, tabIndex) {
  const { id, text, attachment, poll } = message;
  if (message.is_deleted) return h('p', { class: 'message-text deleted' }, describeDeletion(message));
  return [
    attachment && renderAttachment({ id, attachment }, tabIndex, () => openPhotoViewer(id)),
    text && h('p', { class: 'message-text' }, renderText(text, findLinkSpans(text, tabIndex))),
    poll && renderPoll(message, poll, canRespond, tabIndex),
  ];
}

/**
 * @param {MessageProps} props
 * @param {number} tabIndex
 */
function renderMetadata({ message, canSend, isPinned, isReported, isReportable }, tabIndex) {
  const { id, direction, state, reportable_until, time, timer_seconds, unsent_action } = message;
  const describeDeadline = isReportable ? strings.reportableUntil : strings.reportWindowEnded;
  return h('p', { class: 'metadata' },
    isReported && h('span', { class: 'reported' }, renderIcon('flag'), strings.reported),
    timer_seconds && !isUnsent(state)
      ? h('span', {}, renderIcon('clock', strings.disappearingMessages), formatDuration(timer_seconds)) : null,
    message.is_after_removal && h('span', { class: 'failure' }, renderIcon('alert'), strings.afterRemoval),
    message.is_late && reportable_until && h('span', {}, describeDeadline(formatTime(reportable_until, 'date'))),
    message.is_from_other_copy && h('span', {}, strings.fromOtherCopy),
    message.mentions_me && h('span', { class: 'mention' }, strings.mentionsYou),
    message.lacks_actions ? h('span', { class: 'incomplete', title: strings.missedActionsHint }, strings.missedActions)
      : message.lacks_responses && (message.poll || message.reactions) && h('span', { class: 'incomplete' }, strings.incompleteTotals),
    unsent_action && isResponseOnItsWay(unsent_action) && renderIcon('clock', describeAction(unsent_action)),
    isPinned && renderIcon('pin', strings.pinned),
    message.edit_id && !message.is_deleted &&
      renderButton(strings.edited, () => openVersionsDialog(message), { class: 'link-button', tabIndex }),
    h('time', { dateTime: time }, formatTime(time, 'time')),
    direction === 'out' && h('span', { title: strings.messageStateHints[state] },
      renderIcon(stateIcons[state]), message.is_cancelling ? strings.cancelling : strings.messageStates[state]),
    canSend && isUnsent(state) && renderButton(strings.retry, () => applyChange('retryMessage', { id }), { class: 'link-button' }));
}

/** @param {UnsentAction} action It gets only an icon, because another line would move a poll's options under the finger. */
function isResponseOnItsWay({ kind, state }) {
  return (kind === 'reaction' || kind === 'vote') && (state === 'queued' || state === 'saved');
}

/** @param {UnsentAction} action */
function describeAction({ kind, state }) {
  return `${strings.kinds[kind]}: ${strings.messageStates[state]}`;
}

/** @param {MessageProps} props The member's newest edit, deletion, reaction or vote for this message, until it is delivered. */
function renderUnsentAction({ message: { unsent_action }, canRespond }) {
  if (!unsent_action || isResponseOnItsWay(unsent_action)) return null;
  const { id, state } = unsent_action;
  return h('p', { class: `metadata unsent-action ${isUnsent(state) ? 'failure' : ''}` },
    h('span', {}, renderIcon(stateIcons[state]), describeAction(unsent_action)),
    isUnsent(state) && [
      canRespond && renderButton(strings.retry, () => applyChange('retryMessage', { id }), { class: 'link-button' }),
      renderButton(strings.discard, () => applyChange('deleteMessage', { id }), { class: 'link-button' }),
    ]);
}
