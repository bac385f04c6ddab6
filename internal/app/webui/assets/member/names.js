// Names and avatars of members and conversations.

import { renderIcon } from '../shared/icons.js';
import { isolateText, renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { needsId } from './confusable_names.js';
import { isRestoringGroup } from './state.js';
import { strings } from './strings/index.js';
/** @import { Conversation, Message } from './api.js' */

/** @typedef {Pick<Message, 'conversation_id' | 'direction' | 'sender' | 'sender_name'>} Authored */

const colorCount = 6;
/** Nobody can search for a key that matches this many characters (80 bits) of another's fingerprint. */
const shortIdLength = 16;

/** @param {Conversation | undefined} conversation */
export function getConversationName(conversation) {
  const pendingLabel = isRestoringGroup(conversation) ? strings.restoringGroup : strings.requestedGroup;
  const groupLabel = conversation?.state === 'pending' ? pendingLabel : strings.unnamedGroup;
  return conversation?.name || conversation?.display_name ||
    (conversation?.is_group ? `${groupLabel} ${conversation.id.slice(0, 4)}` : strings.unnamedContact);
}

/** @param {Authored} message */
export function getSenderName(message) {
  return message.direction === 'out' ? strings.you : message.sender_name || strings.unnamedMember;
}

/** @param {string} member A fingerprint. */
export function renderShortId(member) {
  return h('code', { class: 'short-id', title: strings.memberId }, member.slice(0, shortIdLength));
}

/** @param {Authored} message */
export function showsSenderId({ conversation_id, direction, sender, sender_name }) {
  return direction === 'in' && needsId(conversation_id, sender, sender_name);
}

/** @param {Authored} message */
export function renderAuthor(message) {
  return [h('strong', { class: 'truncate' }, renderText(getSenderName(message))), showsSenderId(message) && renderShortId(message.sender)];
}

/**
 * The plain text form of renderAuthor.
 * @param {string} name
 * @param {string} member It is '' if the name suffices.
 */
export function describeMember(name, member) {
  return member ? `${isolateText(name)} (${member.slice(0, shortIdLength)})` : isolateText(name);
}

/** @param {Conversation} conversation */
export function renderContactId({ id, member, name, display_name }) {
  if (!(name || display_name) || !needsId('', member ?? id, name || display_name)) return null;
  return member ? renderShortId(member) : h('code', { class: 'short-id' }, id);
}

/** @param {string} identifier A fingerprint or a conversation ID. */
export function getColorClass(identifier) {
  return `color-${[...identifier].reduce((sum, character) => sum + character.charCodeAt(0), 0) % colorCount}`;
}

/**
 * @param {string} identifier
 * @param {string} name
 */
export function renderAvatar(identifier, name, isGroup = false) {
  const initial = name.match(/[\p{L}\p{N}]/u)?.[0].toUpperCase() ?? '?';
  return h('span', { class: `avatar ${getColorClass(identifier)}`, 'aria-hidden': true }, isGroup ? renderIcon('group') : initial);
}

/** @param {Conversation} conversation */
export function renderConversationAvatar(conversation) {
  return renderAvatar(conversation.member ?? conversation.id, getConversationName(conversation), conversation.is_group);
}
