// The open conversation: its header, its banners and its composer.

import { renderBanner, renderButton, renderIconButton } from '../shared/controls.js';
import { focusElement, getInputValue, html } from '../shared/dom.js';
import { renderIcon } from '../shared/icons.js';
import { formatDuration } from '../shared/locale.js';
import { renderPage, showToast } from '../shared/page.js';
import { isolateText, renderText } from '../shared/text.js';
import { renderBlockButton } from './blocking.js';
import { openDetailsDialog } from './details.js';
import { isDraftUnsaved, submitDraft, updateDraft } from './drafts.js';
import { renderHistory, renderQuote } from './history.js';
import { renderHeader } from './layout.js';
import { openNewLinkDialog } from './links.js';
import { getConversationName, renderConversationAvatar } from './names.js';
import { isScrolledToNewest, mayHaveUnreadTimer } from './scroll.js';
import { findConversation, getDraft, state } from './state.js';
import { applyChange, openConversation, watchNavigation } from './store.js';
import { strings } from './strings/index.js';
/** @import { Conversation } from './api.js' */

export function renderConversation() {
  const { chat } = state;
  const conversation = findConversation(chat?.id);
  return chat && conversation && [
    renderHeader(
      renderConversationAvatar(conversation),
      html.div({ class: 'grow' },
        html.h1({ class: 'truncate', tabindex: -1 }, renderText(getConversationName(conversation))),
        html.small({ class: 'truncate' }, describeConversation(conversation))),
      conversation.is_admin && renderButton(strings.invite, () => openNewLinkDialog(chat.id), { class: 'button small' }),
      renderIconButton('info', strings.details, () => openDetailsDialog(chat))),
    html.div({ role: 'status' }, renderConversationBanner(conversation), renderUnsharedNameBanner(conversation)),
    renderHistory(chat, conversation),
    renderUnsentTexts(listUnsentTexts(chat.id, !conversation.can_send)),
    conversation.can_send ? renderComposer(chat.id) : renderReadOnlyFooter(conversation),
  ];
}

/** @param {Conversation} conversation */
export function describeConversation(conversation) {
  const { own_timer_seconds, peer_timer_seconds } = conversation;
  if (conversation.is_blocked) return strings.blocked;
  if (conversation.state !== 'active') return strings.conversationStates[conversation.state];
  const parts = conversation.is_group
    ? [strings.memberCount(conversation.member_count ?? 0), conversation.is_announcement_only && strings.announcementsOnly]
    : [
      conversation.is_verified ? strings.verified : strings.notVerified,
      own_timer_seconds && own_timer_seconds === peer_timer_seconds && strings.disappearsAfter(formatDuration(own_timer_seconds)),
    ];
  return parts.filter(Boolean).join(' · ');
}

/** @param {Conversation} conversation */
function renderConversationBanner({ id, state: conversationState, can_send, may_be_stale, own_timer_seconds, peer_timer_seconds, timer_change }) {
  if (may_be_stale) return renderBanner('warning', strings.staleGroup);
  if (!can_send) return null;
  if (conversationState === 'pending') return renderBanner('neutral', strings.pendingContact);
  if (!timer_change) return null;
  const matchTimer = () => applyChange('setTimer', { conversation_id: id, seconds: peer_timer_seconds ?? 0 });
  const renderMatchButton = (/** @type {string} */ label) => renderButton(label, matchTimer, { class: 'button small' });
  if (timer_change === 'in') {
    return renderBanner('neutral', peer_timer_seconds ? strings.timerProposed(formatDuration(peer_timer_seconds)) : strings.timerEndedByContact, renderMatchButton(strings.agree));
  }
  return renderBanner('neutral', own_timer_seconds ? strings.timerAwaited(formatDuration(own_timer_seconds)) : strings.timerEndedByYou, renderMatchButton(strings.withdraw));
}

/** @param {Conversation} conversation */
function renderUnsharedNameBanner({ id, display_name, is_name_unshared, pending_change_count }) {
  if (!is_name_unshared || pending_change_count) return null;
  if (!display_name) return renderBanner('neutral', strings.missingGroupName);
  const adoptName = () => applyChange('renameGroup', { conversation_id: id, name: display_name });
  return renderBanner('neutral', strings.unsharedGroupName(isolateText(display_name)), renderButton(strings.adoptGroupName, adoptName, { class: 'button small' }));
}

/** @param {Conversation} conversation */
function renderReadOnlyFooter({ state: conversationState, is_blocked, member }) {
  return html.div({ class: 'composer read-only' }, is_blocked && member
    ? [html.p({}, strings.contactBlocked), renderBlockButton(member, 'button small')]
    : html.p({}, state.status?.is_suspended ? strings.suspendedBanner : strings.readOnlyCauses[conversationState]));
}

/** No chat can be opened without the hush process, so this shows the other chats' texts that only this tab has. */
export function renderOtherUnsentTexts() {
  const conversationIds = new Set([...state.pendingSends.map(({ conversationId }) => conversationId), ...Object.keys(state.drafts)]);
  return renderUnsentTexts([...conversationIds].filter((id) => id !== state.chat?.id).flatMap((id) => listUnsentTexts(id, isDraftUnsaved(id))));
}

/**
 * @param {string} id A conversation's.
 * @param {boolean} includesDraft
 */
function listUnsentTexts(id, includesDraft) {
  const rows = state.pendingSends.flatMap(({ conversationId, isDelayed, text }, index) =>
    (conversationId === id && isDelayed ? { text, label: index === 0 ? strings.sendUnconfirmed : strings.textUnsent } : []));
  if (includesDraft && getDraft(id).text) rows.push({ text: getDraft(id).text, label: strings.textUnsent });
  return rows;
}

/** @param {{text: string, label: string}[]} rows */
function renderUnsentTexts(rows) {
  return rows.length > 0 && html.ol({ class: 'pending-sends stack compact', tabindex: 0, 'aria-label': strings.textUnsent },
    rows.map(({ text, label }) => html.li({ class: 'pending-send' }, html.p({}, renderText(text)), html.small({}, label))));
}

/** @param {string} conversationId */
function renderComposer(conversationId) {
  const draft = getDraft(conversationId);
  const cancelReply = () => {
    updateDraft(conversationId, { replyTo: undefined });
    focusElement('#composer');
    renderPage();
  };
  /** @param {Event} event */
  const onsubmit = (event) => {
    event.preventDefault();
    void sendDraft(conversationId);
  };
  /** @param {KeyboardEvent} event */
  const onkeydown = (event) => {
    if (event.isComposing) return;
    if (event.key === 'Escape') cancelReply();
    if (event.key === 'Enter' && !event.shiftKey) onsubmit(event);
  };
  const oninput = (/** @type {Event} */ event) => updateDraft(conversationId, { text: getInputValue(event) });
  return html.form({ class: 'composer', onsubmit },
    draft.replyTo && html.div({ class: 'row' }, html.div({ class: 'quote grow' }, renderQuote(draft.replyTo)), renderIconButton('close', strings.cancelReply, cancelReply)),
    html.div({ class: 'composer-row' },
      html.textarea({
        id: 'composer', rows: 1, dir: 'auto', autocomplete: 'off', spellcheck: 'false',
        'aria-label': strings.writeMessage, placeholder: strings.writeMessage, value: draft.text, oninput, onkeydown,
      }),
      html.button({ class: 'icon-button primary', 'aria-label': strings.send }, renderIcon('send'))));
}

/** @param {string} conversationId */
async function sendDraft(conversationId) {
  focusElement('#composer');
  if (!getDraft(conversationId).text.trim()) return;
  const hasNavigated = watchNavigation();
  const submission = submitDraft(conversationId);
  if (state.chat) state.chat.firstUnreadId = undefined;
  renderPage();
  await submission;
  if (hasNavigated() || state.chat?.id !== conversationId || isScrolledToNewest()) return;
  // Showing the newest message would mark all earlier ones as read, and start their timers.
  if (findConversation(conversationId)?.unread_count && mayHaveUnreadTimer()) showToast(strings.sentBelowUnread);
  else await openConversation(conversationId, '');
}
