// A window of a conversation's messages, which moves as the member scrolls.

import { renderButton, renderIconButton } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { formatTime, getLanguage, isSameDay } from '../shared/locale.js';
import { h } from '../shared/vendor/preact.js';
import { renderEvents } from './history_events.js';
import { MessageRow } from './message.js';
import { showsSenderId } from './names.js';
import { groupGaps, renderGap } from './recovery.js';
import { isReported } from './report_dialog.js';
import { isScrolledToNewest, listVisibleMessageIds } from './scroll.js';
import { state } from './state.js';
import { markVisibleRead, openConversation, refreshState } from './store.js';
import { strings } from './strings/index.js';
import { touchQuery } from './touch.js';
/** @import { Conversation, Message } from './api.js' */
/** @import { Chat } from './state.js' */

const loadMarginPixels = 800;

/**
 * @param {Chat} chat
 * @param {Conversation} conversation
 */
export function renderHistory(chat, conversation) {
  const { messages, events, has_earlier, has_later } = chat.history;
  const activeId = (messages.find(({ id }) => id === chat.activeMessageId) ?? messages.at(-1))?.id;
  /** @param {Event} event */
  const onScroll = (event) => {
    const scroller = /** @type {Element} */ (event.target);
    const distanceToTop = scroller.scrollHeight - scroller.clientHeight + scroller.scrollTop;
    scroller.toggleAttribute('data-scrolled', !isScrolledToNewest());
    const isNearEdge = (has_earlier && distanceToTop < loadMarginPixels) || (has_later && -scroller.scrollTop < loadMarginPixels);
    if (isNearEdge) void refreshState({ history: true });
    void markVisibleRead();
  };
  const gapsByIndex = groupGaps(chat.history), eventsByMessage = Map.groupBy(events, ({ before_id }) => before_id);
  const backlogEndIndex = messages.findIndex(({ round = 0 }) => round >= (conversation.backlog_end_round ?? Infinity));
  const pinnedIds = new Set(chat.history.pins?.posts?.map(({ message_id }) => message_id));
  const rows = messages.flatMap((message, index) => {
    const previous = messages[index - 1];
    const startsDay = !previous || !isSameDay(previous.time, message.time);
    const isFirstUnread = message.id === chat.firstUnreadId;
    const eventRows = renderEvents(conversation, eventsByMessage.get(message.id));
    const followsBacklog = index === backlogEndIndex && (index > 0 || !has_earlier);
    const startsRun = startsDay || followsBacklog || isFirstUnread || eventRows.length > 0 || previous.sender !== message.sender;
    return [
      ...gapsByIndex.get(index)?.map(renderGap) ?? [],
      ...eventRows,
      followsBacklog && h('li', { key: 'backlog', class: 'divider gap backlog' }, strings.backlogMarker),
      startsDay && h('li', { key: `day-${message.id}`, class: 'divider' },
        isSameDay(message.time, Date.now()) ? strings.today : formatTime(message.time, 'date')),
      isFirstUnread && h('li', { key: 'unread', class: 'divider unread' }, strings.newMessages),
      h(MessageRow, {
        key: message.id, message, startsRun, isGroup: conversation.is_group, canSend: conversation.can_send, language: getLanguage(),
        isActive: message.id === activeId, isReported: hasReport(message),
        isSelected: chat.selection?.has(message.id), isPinned: pinnedIds.has(message.id), isAdmin: Boolean(conversation.is_admin),
        canRespond: conversation.state === 'active' && !conversation.is_blocked && !state.status?.is_suspended,
        isReportable: Date.parse(message.reportable_until ?? '') > Date.now(), isTouchScreen: touchQuery.matches,
        showsSenderId: showsSenderId(message), showsQuotedId: Boolean(message.quoted && showsSenderId(message.quoted)),
      }),
    ].filter(Boolean);
  });
  rows.push(...gapsByIndex.get(messages.length)?.map(renderGap) ?? [], ...renderEvents(conversation, eventsByMessage.get(undefined)));
  const emptyText = conversation.is_admin && conversation.member_count === 1 ? strings.emptyGroup : strings.noMessages;
  return h('div', { class: 'history-frame' },
    h('div', { class: 'history', 'data-has-later': has_later || undefined, 'data-is-behind': conversation.is_behind || undefined, onScroll },
      rows.length ? h('ol', { 'aria-label': strings.messageList, onKeyDown: moveFocus }, rows)
        : h('div', { class: 'empty' }, renderIcon('shield'), emptyText)),
    renderIconButton('down', strings.jumpToNewest, () => openConversation(chat.id, ''), { class: 'icon-button jump' }),
    renderEditButton(conversation));
}

/** @param {Message} message The report of a caption's edit does not hold the file. */
function hasReport({ id, direction, attachment, edit_id }) {
  return direction === 'in' && (isReported(id) || (!attachment && isReported(edit_id ?? '')));
}

/** @param {Conversation} conversation */
function renderEditButton({ id, has_unread_edit, first_unread_id = '' }) {
  return has_unread_edit && !listVisibleMessageIds().includes(first_unread_id) &&
    renderButton(strings.showEditedMessage, () => openConversation(id, first_unread_id), { class: 'button primary unread-edit' });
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
