// The settings of one contact or group.

import {
  confirmAction, getInputValue, renderBadge, renderBanner, renderButton, renderField, renderSelect, renderSwitch,
} from '../shared/controls.js';
import { formatDuration } from '../shared/locale.js';
import { openDialog, renderPage } from '../shared/page.js';
import { renderFingerprint, renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { renderBlockButton } from './blocking.js';
import { needsId } from './confusable_names.js';
import { renderDirectChatButton } from './direct-chat.js';
import { renderNameForm } from './fields.js';
import { matchesQuery } from './fold.js';
import { describeMember, getConversationName, renderAvatar, renderShortId } from './names.js';
import { renderDescription } from './pins.js';
import { renderReportButton } from './report_dialog.js';
import { renderChatName } from './send_dialog.js';
import { findConversation, state as pageState } from './state.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
/** @import { Conversation, GroupChange, GroupMember, Message } from './api.js' */
/** @import { Chat } from './state.js' */

const timerOptionsSeconds = [0, 300, 3600, 86400, 604800, 2419200];
const maxListedMembers = 50;

let memberQuery = '';

/** @param {Chat} chat */
export async function openDetailsDialog(chat) {
  const conversation_id = chat.id;
  memberQuery = '';
  chat.details = await callMethod('getDetails', { conversation_id });
  if (pageState.chat?.id !== conversation_id) return;
  await openDialog(strings.details, (closeDialog) => {
    const conversation = findConversation(conversation_id);
    const { details } = chat;
    return conversation && details && h('div', { class: 'details', 'data-conversation': conversation_id },
      h('section', { class: 'stack' },
        renderNameForm(strings.nickname, { defaultValue: conversation.name },
          (name) => applyChange('setLocalName', { conversation_id, name })),
        renderSwitch(strings.pinChat, conversation.is_pinned, (is_enabled) => applyChange('setPinned', { conversation_id, is_enabled })),
        renderSwitch(strings.muteChat, conversation.is_muted, (is_enabled) => applyChange('setMuted', { conversation_id, is_enabled }),
          conversation.is_group ? strings.muteGroupHint : undefined)),
      renderDescription(conversation),
      conversation.is_admin && renderAdminSection(conversation, details.changes ?? []),
      details.members && renderMembers(conversation, details.members),
      details.safety_number && renderContactSections(conversation, details.safety_number),
      details.names.length > 0 && h('details', {}, h('summary', {},
        details.names.some(({ kind }) => kind === 'reaction') ? strings.reportNameOrReaction : strings.reportName),
        h('ul', { class: 'stack compact' }, details.names.toReversed().map(renderName))),
      renderDestructiveActions(conversation, closeDialog));
  });
  chat.details = undefined;
}

/**
 * @param {number} currentSeconds
 * @param {string} hint
 * @param {(seconds: number) => unknown} setTimer
 */
function renderTimerSection(currentSeconds, hint, setTimer) {
  const timers = [...new Set([...timerOptionsSeconds, currentSeconds])].sort((first, second) => first - second);
  return h('section', { class: 'stack compact' },
    renderSelect(strings.disappearingMessages, String(currentSeconds),
      timers.map((seconds) => [String(seconds), seconds ? formatDuration(seconds) : strings.off]), (value) => setTimer(Number(value))),
    h('small', {}, hint));
}

/**
 * @param {Conversation} conversation
 * @param {string} safetyNumber
 */
function renderContactSections({ id: conversation_id, can_send, is_verified, member = '', own_timer_seconds = 0 }, safetyNumber) {
  return [
    can_send && renderTimerSection(own_timer_seconds, strings.timerHint,
      (seconds) => applyChange('setTimer', { conversation_id, seconds })),
    h('section', { class: 'stack compact' },
      h('h3', {}, strings.safetyNumber),
      h('small', {}, strings.safetyNumberHint),
      h('p', { class: 'evidence safety-number' }, safetyNumber.split(/\s+/).map((digits) => h('span', {}, digits))),
      renderSwitch(strings.numbersMatch, is_verified, (is_enabled) => applyChange('setVerified', { conversation_id, is_enabled }))),
    h('section', {}, h('h3', {}, strings.memberId), renderFingerprint(member)),
  ];
}

/**
 * @param {Conversation} group
 * @param {GroupChange[]} changes
 */
function renderAdminSection({ id: conversation_id, display_name, is_announcement_only, pending_change_count, timer_seconds = 0 }, changes) {
  const pending = changes.find(({ kind, state }) => kind === 'set_announcement_only' && state === 'pending');
  return h('section', { class: 'stack' },
    renderNameForm(strings.groupName, { defaultValue: display_name, required: true },
      (name) => applyChange('renameGroup', { conversation_id, name })),
    renderSwitch(strings.announcementsOnly, pending ? pending.is_enabled : is_announcement_only,
      (is_enabled) => applyChange('setAnnouncementOnly', { conversation_id, is_enabled }), strings.readOnlyCauses.active),
    renderTimerSection(timer_seconds, strings.groupTimerHint, (seconds) => applyChange('setGroupTimer', { conversation_id, seconds })),
    pending_change_count ? renderBanner('neutral', strings.applyingChanges) : null);
}

/**
 * @param {Conversation} group
 * @param {GroupMember[]} members
 */
function renderMembers(group, members) {
  const matches = members.filter(({ display_name, member }) => matchesQuery(display_name, memberQuery) ||
    matchesQuery(member, memberQuery.replaceAll(' ', '')));
  /** @param {Event} event */
  const onInput = (event) => {
    memberQuery = getInputValue(event);
    renderPage();
  };
  return h('section', { class: 'stack compact' },
    h('h3', {}, strings.memberCount(members.length)),
    (members.length > 10 || memberQuery) && renderField(strings.findMember, { type: 'search', onInput }),
    h('ul', {}, matches.slice(0, maxListedMembers).map((member) => renderMember(group, member))),
    matches.length > maxListedMembers && h('small', {}, strings.moreMembers(matches.length - maxListedMembers)));
}

/**
 * @param {Conversation} group
 * @param {GroupMember} groupMember
 */
function renderMember(group, { member, display_name, is_admin, is_self, is_blocked, is_unauthenticated }) {
  const name = is_unauthenticated ? strings.unconfirmedMember : display_name || strings.unnamedMember;
  const showsId = needsId(group.id, member, is_unauthenticated ? '' : display_name);
  const target = { conversation_id: group.id, member };
  const toggleAdmin = () => applyChange('setGroupAdmin', { ...target, is_enabled: !is_admin });
  const removeMember = () => confirmAction(strings.removeMember, strings.removeMemberHint(describeMember(name, member)),
    () => applyChange('removeGroupMember', target));
  return h('li', { key: member }, h('details', { class: 'member' },
    h('summary', { class: 'row' },
      renderAvatar(member, name),
      h('span', { class: 'grow' }, h('span', { class: 'truncate' }, renderText(name)), showsId && renderShortId(member)),
      is_self && renderBadge(strings.you), is_admin && renderBadge(strings.admin, 'success'),
      is_blocked && renderBadge(strings.blocked, 'danger')),
    h('div', { class: 'stack compact' },
      renderFingerprint(member),
      is_unauthenticated && h('small', {}, strings.unconfirmedMemberHint),
      !is_self && h('div', { class: 'row wrap' },
        group.is_admin && [
          renderButton(is_admin ? strings.removeAdmin : strings.makeAdmin, toggleAdmin, { class: 'button small' }),
          renderButton(strings.removeMember, removeMember, { class: 'button small danger' }),
        ],
        !is_blocked && renderDirectChatButton(group.id, member, name),
        renderBlockButton(member, 'button small', name)))));
}

/** @param {Message} name A display name, a group name, a request, or a reaction whose message has disappeared. */
function renderName({ id, kind, sender, sender_name, text, is_deleted }) {
  return h('li', { key: id, class: 'row' },
    h('div', { class: 'grow' },
      h('span', { class: 'truncate' }, kind === 'contact_request' && [renderText(sender_name), text && ': '],
        is_deleted ? strings.deletedMessage : renderText(text)),
      h('small', {}, strings.kinds[kind], ' · ', renderShortId(sender))),
    renderReportButton(id));
}

/**
 * @param {Conversation} conversation
 * @param {() => void} closeDialog
 */
function renderDestructiveActions({ id: conversation_id, is_group, state, member, last_message }, closeDialog) {
  const withdrawalHint = last_message ? strings.withdrawRejoinHint : strings.withdrawRequestHint;
  const [method, label, hint] = is_group && state === 'active'
    ? /** @type {const} */ (['leaveGroup', strings.leaveGroup, strings.leaveGroupHint])
    : is_group && state === 'pending'
      ? /** @type {const} */ (['withdrawRequest', strings.withdrawRequest, withdrawalHint])
      : /** @type {const} */ (['deleteConversation', strings.deleteChat, strings.deleteChatHint]);
  const applyAction = () => applyChange(method, { conversation_id }).then(closeDialog);
  return h('div', { class: 'row wrap' },
    member && renderBlockButton(member, 'button', getConversationName(findConversation(conversation_id))),
    renderButton(label, () => confirmAction(label, hint, applyAction, renderChatName(conversation_id)), { class: 'button danger' }));
}
