// Unanswered requests to become a contact, or to join a group.

import { renderBanner, renderButton } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { formatTime } from '../shared/locale.js';
import { openDialog } from '../shared/page.js';
import { isolateText, renderFingerprint, renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { renderBlockButton } from './blocking.js';
import { renderPane } from './layout.js';
import { getConversationName, renderAvatar } from './names.js';
import { openReportDialog, renderReportButton } from './report_dialog.js';
import { findConversation, state } from './state.js';
import { applyChange, openConversation, openView, watchNavigation } from './store.js';
import { strings } from './strings/index.js';
/** @import { Conversation, Message, Request } from './api.js' */

export function renderRequests() {
  const { requests, request_count } = state.overview;
  return renderPane(strings.requests, null,
    h('p', { class: 'hint' }, strings.requestsHint),
    renderAcceptAllButtons(requests),
    requests.length ? h('ul', { class: 'stack' }, requests.map(renderRequest))
      : h('div', { class: 'empty' }, renderIcon('inbox'), strings.noRequests),
    request_count > requests.length && h('p', { class: 'hint' }, strings.moreRequests(request_count - requests.length)),
    renderDismissedRequestsButton());
}

/** @param {Conversation} conversation */
export function renderJoinRequestsBanner({ id }) {
  const requestCount = state.overview.requests.filter(({ is_group, conversation_id }) => is_group && conversation_id === id).length;
  return requestCount > 0 && renderBanner('neutral', strings.waitingJoinRequests(requestCount),
    renderButton(strings.reviewRequests, () => openView('requests'), { class: 'button small' }));
}

/** @param {Request[]} requests */
function renderAcceptAllButtons(requests) {
  const eligible = requests.filter(({ is_group, was_removed }) => is_group && !was_removed);
  return [...new Set(eligible.map(({ conversation_id }) => conversation_id))].map((groupId) => {
    const ids = eligible.filter(({ conversation_id }) => conversation_id === groupId).map(({ id }) => id);
    const label = strings.acceptAll(ids.length, isolateText(getConversationName(findConversation(groupId))));
    return ids.length > 1 && h('div', { key: groupId, class: 'row' },
      renderButton(label, () => applyChange('acceptRequests', { message_ids: ids })));
  });
}

/** @param {string} groupId */
function renderRemovalWarning(groupId) {
  const links = state.overview.links.filter(({ group_id }) => group_id === groupId);
  const revokeLinks = () => Promise.all(links.map(({ id }) => applyChange('revokeLink', { id })));
  return renderBanner('warning', strings.requesterWasRemoved,
    links.length > 0 && renderButton(strings.revokeGroupLinks, revokeLinks, { class: 'button small' }));
}

export function renderDismissedRequestsButton() {
  const openList = async () => {
    const messages = await callMethod('listDismissedRequests', {});
    await openDialog(strings.dismissedRequests, () => [
      h('p', { class: 'hint' }, strings.dismissedRequestsHint),
      messages.length ? h('ul', { class: 'stack' }, messages.map(renderPastRequest)) : h('p', {}, strings.noDismissedRequests),
    ]);
  };
  return h('div', { class: 'row' }, renderButton(strings.dismissedRequests, openList, { class: 'button small' }));
}

/** @param {Message} message A request that cannot be answered, and can be reported. */
function renderPastRequest({ id, sender, sender_name, text, time, is_deleted }) {
  return h('li', { key: id, class: 'stack compact past-request' },
    h('div', { class: 'row' },
      h('div', { class: 'grow' },
        h('strong', { class: 'truncate' }, renderText(sender_name || strings.unnamedMember)),
        h('small', {}, `${formatTime(time)} · `, renderFingerprint(sender))),
      renderReportButton(id)),
    renderNote(text, is_deleted));
}

/**
 * @param {string} text
 * @param {boolean | undefined} isDeleted
 */
function renderNote(text, isDeleted) {
  return isDeleted ? h('p', { class: 'hint' }, strings.deletedMessage) : text && h('p', { class: 'evidence' }, renderText(text));
}

/** @param {Request} request */
function renderRequest({ id, conversation_id, is_group, member, name, note, time, earlier, was_removed, is_deleted }) {
  const acceptRequest = async () => {
    const hasNavigated = watchNavigation();
    const conversation = await applyChange('acceptRequest', { id });
    if (!hasNavigated() && state.overview.request_count === 0) await openConversation(conversation.id);
  };
  const purpose = is_group ? strings.asksToJoin(isolateText(getConversationName(findConversation(conversation_id))))
    : strings.asksToConnect;
  return h('li', { key: id, class: 'card stack' },
    h('div', { class: 'row' },
      renderAvatar(member, name),
      h('div', { class: 'grow' }, h('h2', { class: 'truncate' }, renderText(name || strings.unnamedMember)),
        h('small', {}, `${purpose} · ${formatTime(time)}`))),
    was_removed && renderRemovalWarning(conversation_id),
    renderNote(note, is_deleted),
    h('small', {}, `${strings.memberId}: `, renderFingerprint(member)),
    h('div', { class: 'row wrap' },
      renderButton(strings.accept, acceptRequest, { class: 'button primary' }),
      renderButton(strings.decline, () => applyChange('declineRequest', { id })),
      renderButton(strings.report, () => openReportDialog(id), { class: 'button danger' }),
      renderBlockButton(member, 'button', name)),
    earlier && [h('h3', {}, strings.earlierRequests), h('ul', { class: 'stack' }, earlier.toReversed().map(renderPastRequest))]);
}
