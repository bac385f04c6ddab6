// The list of conversations, the search, and the navigation.

import { getInputValue, renderBrand, renderButton, renderIconButton } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { formatTime, isSameDay } from '../shared/locale.js';
import { openDialog } from '../shared/page.js';
import { isolateText, renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { describeConversation } from './conversation.js';
import { openDetailsDialog } from './details.js';
import { matchesQuery } from './fold.js';
import { renderStartOptions } from './home.js';
import { summarizeMessage } from './message_summary.js';
import { getConversationName, getSenderName, renderContactId, renderConversationAvatar, renderShortId, showsSenderId } from './names.js';
import { renderMatch, renderSearchPager, startSearch } from './search.js';
import { findConversation, state } from './state.js';
import { applyChange, openConversation, openView } from './store.js';
import { strings } from './strings/index.js';
import { createLongPressHandlers, openMenu, phoneWidthQuery } from './touch.js';
/** @import { Content } from '../shared/vendor/preact.js' */
/** @import { Conversation, Message } from './api.js' */
/** @import { View } from './state.js' */

const maxExcerptLength = 120;

export function renderSidebar() {
  const { conversations, request_count } = state.overview;
  const connection = state.disconnection ? 'offline' : state.status?.is_stalled ? 'stalled' : state.status?.state ?? 'connecting';
  const isSavingData = connection === 'online' && state.status?.is_background;
  const onInput = (/** @type {Event} */ event) => startSearch(getInputValue(event));
  return h('div', { class: 'sidebar', role: phoneWidthQuery.matches ? 'main' : 'navigation', 'aria-label': strings.chats },
    h('div', { class: 'sidebar-header row' },
      h('h1', { class: 'row' }, renderBrand('Hush')),
      h('span', { class: `connection grow ${connection}` }, isSavingData ? strings.dataSaver : strings.connection[connection]),
      renderIconButton('plus', strings.newChat, () => openDialog(strings.newChat, renderStartOptions), { class: 'icon-button primary' })),
    h('div', { class: 'search', role: 'search' },
      renderIcon('search'),
      h('input', { type: 'search', 'aria-label': strings.search, placeholder: strings.search, autocomplete: 'off', spellcheck: false,
        onInput })),
    h('div', { class: 'sidebar-list' },
      request_count > 0 && renderViewButton('requests', 'list-row', [
        h('span', { class: 'avatar color-0' }, renderIcon('inbox')), h('strong', { class: 'grow' }, strings.requests),
        h('span', { class: 'count' }, String(request_count)),
      ]),
      state.query ? renderSearchResults() : h('ul', {}, conversations.map((conversation) => renderRow(conversation))),
      !state.query && conversations.length === 0 && [
        h('div', { class: 'empty' }, renderIcon('chat'), strings.noChats), phoneWidthQuery.matches && renderStartOptions(),
      ]),
    h('div', { class: 'sidebar-footer' },
      renderViewButton('links', 'tab', [renderIcon('link'), strings.links]),
      renderViewButton('reports', 'tab', [renderIcon('flag'), strings.reports]),
      renderViewButton('settings', 'tab', [renderIcon('settings'), strings.settings])));
}

/**
 * @param {View} view
 * @param {string} className
 * @param {Content} label
 */
function renderViewButton(view, className, label) {
  return renderButton(label, () => openView(view),
    { class: className, 'data-target': view, 'aria-current': state.view === view || undefined });
}

/**
 * @param {Conversation} conversation
 * @param {Message} [match] A search result, shown instead of the last message.
 */
function renderRow(conversation, match) {
  const { id, unread_count } = conversation;
  const message = match ?? conversation.last_message;
  const hasAuthor = conversation.is_group || message?.direction === 'out';
  const excerpt = message
    ? [['queued', 'retrying', 'cancelled'].includes(message.state) && `${strings.messageStates[message.state]} · `,
      hasAuthor && [showsSenderId(message) && [renderShortId(message.sender), ' '], renderText(getSenderName(message)), ': '],
      match ? renderMatch(summarizeMessage(match)) : renderText(summarizeMessage(message).slice(0, maxExcerptLength))]
    : describeConversation(conversation);
  return h('li', { key: match?.id ?? id }, renderButton([
    renderConversationAvatar(conversation),
    h('span', { class: 'grow' },
      h('span', { class: 'row' },
        h('strong', { class: 'grow truncate' }, renderText(getConversationName(conversation))),
        renderContactId(conversation),
        conversation.is_muted && h('small', { class: 'row' }, renderIcon('mute', strings.muted)),
        conversation.is_pinned && h('small', { class: 'row' }, renderIcon('pin', strings.pinned)),
        message && h('small', {}, formatTime(message.time, isSameDay(message.time, Date.now()) ? 'time' : 'shortDate'))),
      h('span', { class: 'row' },
        h('small', { class: match ? 'grow excerpt' : 'grow truncate' }, excerpt),
        !match && conversation.failed_count
          ? h('small', { class: 'row failure' }, renderIcon('alert'), strings.failedCount(conversation.failed_count)) : null,
        !match && conversation.held_count
          ? h('small', { class: 'row failure' }, renderIcon('alert'), strings.heldCount(conversation.held_count)) : null,
        !match && Boolean(conversation.unread_mention_count) &&
          h('span', { class: 'count', role: 'img', 'aria-label': strings.mentionsYou }, '@'),
        !match && unread_count > 0 && h('span', { class: conversation.is_muted ? 'count muted' : 'count' },
          String(unread_count), h('span', { class: 'visually-hidden' }, ` ${strings.unread}`)))),
  ], () => openConversation(id, match?.id), {
    class: 'list-row', 'data-target': id, 'aria-current': (!match && state.chat?.id === id) || undefined,
    ...createLongPressHandlers(() => openChatMenu(conversation)),
  }));
}

/** @param {Conversation} conversation */
function openChatMenu(conversation) {
  const { id, is_pinned, is_muted } = conversation;
  const togglePinned = () => applyChange('setPinned', { conversation_id: id, is_enabled: !is_pinned });
  const toggleMuted = () => applyChange('setMuted', { conversation_id: id, is_enabled: !is_muted });
  const openDetails = () => openConversation(id).then(() => state.chat && openDetailsDialog(state.chat));
  return openMenu(isolateText(getConversationName(conversation)), () => [
    { name: 'pin', icon: 'pin', label: is_pinned ? strings.unpinChat : strings.pinChat, run: togglePinned },
    { name: 'mute', icon: 'mute', label: is_muted ? strings.unmuteChat : strings.muteChat, run: toggleMuted },
    { name: 'info', icon: 'info', label: strings.details, run: openDetails },
  ]);
}

function renderSearchResults() {
  const { searchResults, query } = state;
  const conversations = state.overview.conversations.filter((conversation) => matchesQuery(getConversationName(conversation), query));
  return [
    h('ul', {}, conversations.map((conversation) => renderRow(conversation))),
    h('p', { class: 'hint list-heading', role: 'status' }, searchResults ? strings.searchResultRange(searchResults.first_index + 1,
      searchResults.first_index + searchResults.messages.length, searchResults.total_count) : strings.searching),
    h('ul', { class: 'search-results' }, searchResults?.messages.map((message) => {
      const conversation = findConversation(message.conversation_id);
      return conversation && renderRow(conversation, message);
    })),
    searchResults && renderSearchPager(searchResults),
  ];
}
