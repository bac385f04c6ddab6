// The open conversation: its header, its banners and its unsent texts.

import { openFormDialog, renderBanner, renderButton, renderIconButton } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { formatDuration } from '../shared/locale.js';
import { isClientInPage } from '../shared/rpc.js';
import { isolateText, renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { renderBlockButton } from './blocking.js';
import { renderComposer } from './composer.js';
import { openDetailsDialog } from './details.js';
import { isDraftUnsaved } from './drafts.js';
import { renderHistory } from './history.js';
import { openRequestDialog } from './home.js';
import { renderHeader } from './layout.js';
import { openNewLinkDialog } from './links.js';
import { getConversationName, renderContactId, renderConversationAvatar } from './names.js';
import { renderPinBar } from './pins.js';
import { renderJoinRequestsBanner } from './requests.js';
import { renderSelectionBar } from './selection.js';
import { findConversation, getDraft, isRestoringGroup, state } from './state.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
/** @import { Conversation } from './api.js' */

export function renderConversation() {
  const { chat } = state;
  const conversation = findConversation(chat?.id);
  return chat && conversation && [
    renderHeader(
      renderConversationAvatar(conversation),
      h('div', { class: 'grow' },
        h('h1', { class: 'truncate', tabIndex: -1 }, renderText(getConversationName(conversation))),
        h('small', { class: 'truncate' }, renderContactId(conversation), ' ', describeConversation(conversation))),
      conversation.is_admin && renderButton(strings.invite, () => openNewLinkDialog(chat.id), { class: 'button small' }),
      renderIconButton('info', strings.details, () => openDetailsDialog(chat))),
    renderPinBar(chat, conversation),
    h('div', { role: 'status' }, renderConversationBanner(conversation), renderJoinRequestsBanner(conversation),
      renderUnsharedNameBanner(conversation), renderBacklog(conversation)),
    isAwaitingAdmin(conversation) && chat.history.messages.length === 0 ? renderPendingRequest() : renderHistory(chat, conversation),
    renderUnsentTexts(listUnsentTexts(chat.id, !conversation.can_send)),
    chat.selection ? renderSelectionBar(chat.selection)
      : conversation.can_send ? renderComposer(chat.id) : renderReadOnlyFooter(conversation),
  ];
}

/** @param {Conversation} conversation */
export function describeConversation(conversation) {
  const { own_timer_seconds, peer_timer_seconds } = conversation;
  if (conversation.is_blocked) return strings.blocked;
  if (isRestoringGroup(conversation)) return strings.catchingUp;
  if (conversation.has_accepted_offer) return strings.waitingForContact;
  if (conversation.state !== 'active') return strings.conversationStates[conversation.state];
  const parts = conversation.is_group
    ? [
      strings.memberCount(conversation.member_count ?? 0), conversation.is_announcement_only && strings.announcementsOnly,
      conversation.timer_seconds && strings.disappearsAfter(formatDuration(conversation.timer_seconds)),
    ]
    : [
      conversation.is_verified ? strings.verified : strings.notVerified,
      own_timer_seconds && own_timer_seconds === peer_timer_seconds && strings.disappearsAfter(formatDuration(own_timer_seconds)),
    ];
  return parts.filter(Boolean).join(' · ');
}

/** @param {Conversation} conversation */
function renderConversationBanner(conversation) {
  const { id, state: conversationState, can_send, may_be_stale, own_timer_seconds, peer_timer_seconds, timer_change } = conversation;
  if (may_be_stale) return renderBanner('warning', strings.staleGroup);
  if (isAwaitingAdmin(conversation) && conversation.last_message) return renderBanner('neutral', strings.deadLinkHint);
  if (!can_send) return null;
  if (conversation.has_accepted_offer) return renderBanner('neutral', strings.acceptedOffer);
  if (conversationState === 'pending') return renderBanner('neutral', strings.pendingContact);
  if (!timer_change) return null;
  const matchTimer = () => applyChange('setTimer', { conversation_id: id, seconds: peer_timer_seconds ?? 0 });
  const renderMatchButton = (/** @type {string} */ label) => renderButton(label, matchTimer, { class: 'button small' });
  if (timer_change === 'in') {
    const text = peer_timer_seconds ? strings.timerProposed(formatDuration(peer_timer_seconds)) : strings.timerEndedByContact;
    return renderBanner('neutral', text, renderMatchButton(strings.agree));
  }
  return renderBanner('neutral', own_timer_seconds ? strings.timerAwaited(formatDuration(own_timer_seconds)) : strings.timerEndedByYou,
    renderMatchButton(strings.withdraw));
}

/** @param {Conversation} conversation */
function renderBacklog({ is_behind }) {
  const canBoost = state.status?.state === 'online' && !state.status.is_boosted && !state.status.is_budget_spent;
  const confirmBoost = () => openFormDialog(strings.boost, { submitLabel: strings.speedUp, onSubmit: () => callMethod('boost', {}) },
    h('p', {}, strings.boostHint));
  return is_behind && renderBanner('neutral', strings.readingOlder,
    canBoost && renderButton(strings.speedUp, confirmBoost, { class: 'button small' }));
}

/** @param {Conversation} conversation */
function renderUnsharedNameBanner({ id, name, display_name, is_group, is_name_unshared, pending_change_count, state: groupState }) {
  const awaitsName = is_group && groupState === 'active' && !name && !display_name && !is_name_unshared && !pending_change_count;
  if (awaitsName) return renderBanner('neutral', strings.awaitedGroupName);
  if (!is_name_unshared || pending_change_count) return null;
  if (!display_name) return renderBanner('neutral', strings.missingGroupName);
  const adoptName = () => applyChange('renameGroup', { conversation_id: id, name: display_name });
  return renderBanner('neutral', strings.unsharedGroupName(isolateText(display_name)),
    renderButton(strings.adoptGroupName, adoptName, { class: 'button small' }));
}

/** @param {Conversation} conversation */
function isAwaitingAdmin({ is_group, state }) {
  return is_group && state === 'pending';
}

/** Nobody answers a request to a revoked link, so the page cannot tell that from a slow admin. */
function renderPendingRequest() {
  if (isRestoringGroup(findConversation(state.chat?.id))) return h('div', { class: 'empty waiting' }, h('h2', {}, strings.catchingUp));
  return h('div', { class: 'empty waiting' },
    renderIcon('clock'), h('h2', {}, strings.waitingForAdmin), h('p', {}, strings.waitingForAdminHint),
    isClientInPage && h('p', {}, strings.checkBackHint), h('small', {}, strings.deadLinkHint),
    renderButton(strings.useNewLink, () => openRequestDialog(), { class: 'button small' }));
}

/** @param {Conversation} conversation */
function renderReadOnlyFooter({ state: conversationState, is_blocked, member }) {
  return h('div', { class: 'composer read-only' }, is_blocked && member
    ? [h('p', {}, strings.contactBlocked), renderBlockButton(member, 'button small')]
    : h('p', {}, state.status?.is_suspended ? strings.suspendedBanner : strings.readOnlyCauses[conversationState]));
}

/** No chat can be opened without the hush process, so this shows the other chats' texts that only this tab has. */
export function renderOtherUnsentTexts() {
  const conversationIds = new Set([...state.pendingSends.map(({ conversationId }) => conversationId), ...Object.keys(state.drafts)]);
  return renderUnsentTexts([...conversationIds].filter((id) => id !== state.chat?.id).flatMap((id) =>
    listUnsentTexts(id, isDraftUnsaved(id))));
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
  return rows.length > 0 && h('ol', { class: 'pending-sends stack compact', tabIndex: 0, 'aria-label': strings.textUnsent },
    rows.map(({ text, label }) => h('li', { class: 'pending-send' }, h('p', {}, renderText(text)), h('small', {}, label))));
}
