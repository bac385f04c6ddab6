// Names and avatars of members and conversations.

import { html } from '../shared/dom.js';
import { renderIcon } from '../shared/icons.js';
import { strings } from './strings/index.js';
/** @import { Conversation, Message } from './api.js' */

const colorCount = 6;

/** @param {Conversation | undefined} conversation */
export function getConversationName(conversation) {
  return conversation?.name || conversation?.display_name || (conversation?.is_group ? strings.unnamedGroup : strings.unnamedContact);
}

/** @param {Message} message */
export function getSenderName(message) {
  return message.direction === 'out' ? strings.you : message.sender_name || strings.unnamedMember;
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
  return html.span({ class: `avatar ${getColorClass(identifier)}`, 'aria-hidden': true }, isGroup ? renderIcon('group') : initial);
}

/** @param {Conversation} conversation */
export function renderConversationAvatar(conversation) {
  return renderAvatar(conversation.member ?? conversation.id, getConversationName(conversation), conversation.is_group);
}

/** @param {string} text */
function foldText(text) {
  return text.normalize('NFD').replace(/\p{Mn}/gu, '').toLowerCase();
}

/**
 * Ignores letter case, accents and the spaces around query.
 * @param {string} name
 * @param {string} query
 */
export function matchesQuery(name, query) {
  return foldText(name).includes(foldText(query.trim()));
}
