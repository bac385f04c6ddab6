// A window of a conversation's messages, which moves as the member scrolls.

import { confirmAction, renderButton, renderIconButton } from '../shared/controls.js';
import { focusElement, html } from '../shared/dom.js';
import { renderIcon } from '../shared/icons.js';
import { formatDuration, formatTime, isSameDay } from '../shared/locale.js';
import { renderPage } from '../shared/page.js';
import { renderText } from '../shared/text.js';
import { updateDraft } from './drafts.js';
import { renderEvents } from './history_events.js';
import { getColorClass, getSenderName, renderAuthor } from './names.js';
import { renderGaps } from './recovery.js';
import { isReported, openReportDialog } from './reports.js';
import { isScrolledToNewest } from './scroll.js';
import { findConversation } from './state.js';
import { applyChange, markVisibleRead, openConversation, refreshState } from './store.js';
import { strings } from './strings/index.js';
/** @import { Conversation, Message } from './api.js' */
/** @import { Chat } from './state.js' */

const loadMarginPixels = 800;
const stateIcons = /** @type {const} */ ({ queued: 'clock', saved: 'check', retrying: 'clock', cancelled: 'close', held: 'alert', delivered: 'doubleCheck', failed: 'alert' });

/**
 * @param {Chat} chat
 * @param {Conversation} conversation
 */
export function renderHistory(chat, conversation) {
  const { messages, events, has_earlier, has_later } = chat.history;
  const activeId = (messages.find(({ id }) => id === chat.activeMessageId) ?? messages.at(-1))?.id;
  /** @param {Event} event */
  const onscroll = (event) => {
    const scroller = /** @type {Element} */ (event.target);
    const distanceToTop = scroller.scrollHeight - scroller.clientHeight + scroller.scrollTop;
    scroller.toggleAttribute('data-scrolled', !isScrolledToNewest());
    if ((has_earlier && distanceToTop < loadMarginPixels) || (has_later && -scroller.scrollTop < loadMarginPixels)) void refreshState();
    void markVisibleRead();
  };
  const rows = messages.flatMap((message, index) => {
    const previous = messages[index - 1];
    const startsDay = !previous || !isSameDay(previous.time, message.time);
    const isFirstUnread = message.id === chat.firstUnreadId;
    const eventRows = renderEvents(conversation, events, message.id);
    const startsRun = startsDay || isFirstUnread || eventRows.length > 0 || previous.sender !== message.sender;
    return [
      ...renderGaps(chat.history, index),
      ...eventRows,
      startsDay && html.li({ key: `day-${message.id}`, class: 'divider' }, isSameDay(message.time, Date.now()) ? strings.today : formatTime(message.time, 'date')),
      isFirstUnread && html.li({ key: 'unread', class: 'divider unread' }, strings.newMessages),
      renderMessage(chat, conversation, message, { startsRun, isActive: message.id === activeId }),
    ];
  });
  rows.push(...renderGaps(chat.history, messages.length), ...renderEvents(conversation, events, undefined));
  const emptyText = conversation.is_admin && conversation.member_count === 1 ? strings.emptyGroup : strings.noMessages;
  return html.div({ class: 'history-frame' },
    html.div({ class: 'history', 'data-has-later': has_later, onscroll },
      rows.length ? html.ol({ 'aria-label': strings.messageList, onkeydown: moveFocus }, rows) : html.div({ class: 'empty' }, renderIcon('shield'), emptyText)),
    renderIconButton('down', strings.jumpToNewest, () => openConversation(chat.id, ''), { class: 'icon-button jump' }));
}

/** @param {KeyboardEvent} event */
function moveFocus(event) {
  const step = { ArrowUp: -1, ArrowDown: 1 }[event.key];
  if (!step) return;
  const rows = [...document.querySelectorAll('[data-message]')];
  const next = rows[rows.findIndex((row) => row.contains(document.activeElement)) + step];
  if (!(next instanceof HTMLElement)) return;
  event.preventDefault();
  next.focus();
}

/**
 * @param {Chat} chat
 * @param {Conversation} conversation
 * @param {Message} message
 * @param {{startsRun: boolean, isActive: boolean}} position
 */
function renderMessage(chat, conversation, message, { startsRun, isActive }) {
  const { id, direction, quoted, sender } = message;
  const tabindex = isActive ? 0 : -1;
  const onfocus = () => {
    chat.activeMessageId = id;
    if (!isActive) renderPage();
  };
  const startReply = () => {
    updateDraft(chat.id, { replyTo: message });
    renderPage();
    focusElement('#composer');
  };
  const deleteMessage = () => confirmAction(strings.deleteMessage, strings.deleteMessageHint, () => applyChange('deleteMessage', { id }),
    html.div({ class: 'stack compact report-preview' },
      html.p({ class: 'row wrap' }, renderAuthor(message, conversation.is_group), html.small({}, formatTime(message.time))),
      html.p({ class: 'evidence' }, renderText(message.text))));
  return html.li({
    key: id, class: `message ${direction} ${message.state}`, tabindex, onfocus,
    'data-message': id, 'data-starts-run': startsRun, 'data-is-unread': Boolean(message.is_unread), 'data-timer-pending': Boolean(message.is_unread && message.timer_seconds),
  },
  html.div({ class: 'bubble' },
    conversation.is_group && direction === 'in' && startsRun
      ? html.p({ class: `author ${getColorClass(sender)}` }, renderAuthor(message, true))
      : html.p({ class: 'visually-hidden' }, renderText(getSenderName(message))),
    quoted
      ? renderButton(renderQuote(quoted), () => openConversation(chat.id, quoted.id), { class: 'quote', tabindex })
      : message.reply_to && html.p({ class: 'quote' }, strings.quoteUnavailable),
    html.p({ class: 'message-text' }, renderText(message.text)),
    renderMetadata(message, conversation.can_send)),
  html.div({ class: 'message-actions' },
    direction === 'in' && !isReported(id) && renderIconButton('flag', strings.report, () => openReportDialog(id), { class: 'icon-button report', tabindex }),
    conversation.can_send && !isUnsent(message.state) && renderIconButton('reply', strings.reply, startReply, { tabindex }),
    ['queued', 'saved', 'retrying'].includes(message.state) && !message.is_cancelling
      && renderIconButton('close', strings.cancelMessage, () => applyChange('cancelMessage', { id }), { tabindex }),
    (message.state === 'delivered' || isUnsent(message.state)) && renderIconButton('trash', strings.deleteMessage, deleteMessage, { tabindex })));
}

/** @param {Message['state']} state */
function isUnsent(state) {
  return state === 'failed' || state === 'cancelled' || state === 'held';
}

/**
 * @param {Message} message
 * @param {boolean} canSend
 */
function renderMetadata({ id, direction, state, is_cancelling, is_from_other_copy, is_after_removal, is_late, reportable_until, time, timer_seconds }, canSend) {
  return html.p({ class: 'metadata' },
    direction === 'in' && isReported(id) && html.span({ class: 'reported' }, renderIcon('flag'), strings.reported),
    timer_seconds && !isUnsent(state) ? html.span({}, renderIcon('clock', strings.disappearingMessages), formatDuration(timer_seconds)) : null,
    is_after_removal && html.span({ class: 'failure' }, renderIcon('alert'), strings.afterRemoval),
    is_late && reportable_until && html.span({},
      (Date.parse(reportable_until) > Date.now() ? strings.reportableUntil : strings.reportWindowEnded)(formatTime(reportable_until, 'date'))),
    is_from_other_copy && html.span({}, strings.fromOtherCopy),
    html.time({ datetime: time }, formatTime(time, 'time')),
    direction === 'out' && html.span({ title: strings.messageStateHints[state] }, renderIcon(stateIcons[state]), is_cancelling ? strings.cancelling : strings.messageStates[state]),
    canSend && isUnsent(state) && renderButton(strings.retry, () => applyChange('retryMessage', { id }), { class: 'link-button' }));
}

/** @param {Message} message */
export function renderQuote(message) {
  const author = renderAuthor(message, findConversation(message.conversation_id)?.is_group);
  return [html.span({ class: 'author' }, author), html.span({ class: 'truncate' }, message.text ? renderText(message.text) : strings.quoteWithheld)];
}
