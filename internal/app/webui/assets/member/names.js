// Names and avatars of members and conversations.

import { renderIcon } from '../shared/icons.js';
import { isolateText, renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { strings } from './strings/index.js';
/** @import { Conversation, Message } from './api.js' */

const colorCount = 6;
/** Nobody can search for a key that matches this many characters (80 bits) of another's fingerprint. */
const shortIdLength = 16;

/** @param {Conversation | undefined} conversation */
export function getConversationName(conversation) {
  const groupLabel = conversation?.state === 'pending' ? strings.requestedGroup : strings.unnamedGroup;
  return conversation?.name || conversation?.display_name || (conversation?.is_group ? `${groupLabel} ${conversation.id.slice(0, 4)}` : strings.unnamedContact);
}

/** @param {Message} message */
export function getSenderName(message) {
  return message.direction === 'out' ? strings.you : message.sender_name || strings.unnamedMember;
}

/** @param {string} member A fingerprint. */
export function renderShortId(member) {
  return h('code', { class: 'short-id', title: strings.memberId }, member.slice(0, shortIdLength));
}

/**
 * Members choose their own names, so in a group the start of the fingerprint accompanies each.
 * @param {Message} message
 * @param {boolean | undefined} isGroup
 */
export function renderAuthor(message, isGroup) {
  return [h('strong', { class: 'truncate' }, renderText(getSenderName(message))), isGroup && message.direction === 'in' && renderShortId(message.sender)];
}

/**
 * The plain text form of renderAuthor.
 * @param {string} name
 * @param {string} member
 */
export function describeMember(name, member) {
  return `${isolateText(name)} (${member.slice(0, shortIdLength)})`;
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

const ignoredPattern = /[\p{Cf}\p{VS}]|(?!(?<=[иИ])\u0306)(?=\p{Mn})[\u0300-\u036F\u0591-\u05C7\u064B-\u065F\u0670\u1AB0-\u1AFF\u1DC0-\u1DFF\uFE20-\uFE2F]/gu;
/** @type {Record<string, string>} */
const baseLetters = { đ: 'd', ħ: 'h', ł: 'l', ø: 'o', ŧ: 't', ς: 'σ' };

/** @param {string} text It is folded as by textfold.Fold, with one space for each run of white space. */
export function foldText(text) {
  return text.normalize('NFD').replace(ignoredPattern, '').toLowerCase().toUpperCase().toLowerCase()
    .replace(/[đħłøŧς]/g, (letter) => baseLetters[letter] ?? letter).replace(/\s+/g, ' ').normalize('NFC');
}

/**
 * Ignores letter case, accents and the spaces around query.
 * @param {string} name
 * @param {string} query
 */
export function matchesQuery(name, query) {
  return foldText(name).includes(foldText(query.trim()));
}
