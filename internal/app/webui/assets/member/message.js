// One message of a history: its author, quote, body and metadata.

import { renderButton, renderIconButton } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { formatDuration, formatTime } from '../shared/locale.js';
import { memoizeComponent } from '../shared/memo.js';
import { renderPage } from '../shared/page.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { renderAttachment } from './attachment.js';
import { isUnsent, listShortcuts, openMessageMenu } from './message_actions.js';
import { renderQuote } from './message_summary.js';
import { getColorClass, getSenderName, renderAuthor } from './names.js';
import { openPhotoViewer } from './photo_viewer.js';
import { state } from './state.js';
import { applyChange, openConversation } from './store.js';
import { strings } from './strings/index.js';
import { findLinkSpans } from './text_links.js';
import { createLongPressHandlers } from './touch.js';
/** @import { Message } from './api.js' */

/**
 * All that a row's appearance depends on. A row is rendered again only when one of these changes.
 * @typedef {object} MessageProps
 * @property {Message} message A reload of the history keeps the identity of an unchanged one.
 * @property {boolean} isGroup
 * @property {boolean} canSend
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
  const { message, isGroup, startsRun, isActive } = props;
  const { id, direction, quoted, sender, is_unread } = message;
  const tabIndex = isActive ? 0 : -1;
  const onFocus = () => {
    if (state.chat) state.chat.activeMessageId = id;
    if (!isActive) renderPage();
  };
  const openActions = () => openMessageMenu(props);
  return h('li', {
    class: `message ${direction} ${message.state}`, tabIndex, onFocus, 'data-message': id, 'data-starts-run': startsRun || undefined,
    'data-is-unread': is_unread || undefined, 'data-timer-pending': Boolean(is_unread && message.timer_seconds) || undefined,
    ...createLongPressHandlers(openActions),
  },
  h('div', { class: 'bubble' },
    isGroup && direction === 'in' && startsRun
      ? h('p', { class: `author ${getColorClass(sender)}` }, renderAuthor(message))
      : h('p', { class: 'visually-hidden' }, renderText(getSenderName(message))),
    quoted
      ? renderButton(renderQuote(quoted), () => openConversation(message.conversation_id, quoted.id), { class: 'quote', tabIndex })
      : message.reply_to && h('p', { class: 'quote' }, strings.quoteUnavailable),
    renderBody(message, tabIndex),
    renderMetadata(props)),
  h('div', { class: 'message-actions' },
    listShortcuts(props).map(({ name, icon, label, run }) =>
      renderIconButton(icon, label, run, { key: name, class: `icon-button ${name}`, tabIndex })),
    renderIconButton('more', strings.messageActions, openActions, { tabIndex })));
});

/**
 * @param {Message} message
 * @param {number} tabIndex
 */
function renderBody({ id, text, attachment }, tabIndex) {
  return [
    attachment && renderAttachment({ id, attachment }, tabIndex, () => openPhotoViewer(id)),
    text && h('p', { class: 'message-text' }, renderText(text, findLinkSpans(text, tabIndex))),
  ];
}

/** @param {MessageProps} props */
function renderMetadata({ message, canSend, isReported, isReportable }) {
  const { id, direction, state, reportable_until, time, timer_seconds } = message;
  const describeDeadline = isReportable ? strings.reportableUntil : strings.reportWindowEnded;
  return h('p', { class: 'metadata' },
    isReported && h('span', { class: 'reported' }, renderIcon('flag'), strings.reported),
    timer_seconds && !isUnsent(state)
      ? h('span', {}, renderIcon('clock', strings.disappearingMessages), formatDuration(timer_seconds)) : null,
    message.is_after_removal && h('span', { class: 'failure' }, renderIcon('alert'), strings.afterRemoval),
    message.is_late && reportable_until && h('span', {}, describeDeadline(formatTime(reportable_until, 'date'))),
    message.is_from_other_copy && h('span', {}, strings.fromOtherCopy),
    h('time', { dateTime: time }, formatTime(time, 'time')),
    direction === 'out' && h('span', { title: strings.messageStateHints[state] },
      renderIcon(stateIcons[state]), message.is_cancelling ? strings.cancelling : strings.messageStates[state]),
    canSend && isUnsent(state) && renderButton(strings.retry, () => applyChange('retryMessage', { id }), { class: 'link-button' }));
}
