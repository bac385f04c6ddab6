// Decides where a name needs an ID beside it. Members choose their own names, so one can imitate another.

import { callMethod } from './api.js';
import { foldText } from './fold.js';
import { state } from './state.js';
/** @import { Conversation, History } from './api.js' */
/** @import { Authored } from './names.js' */

/** Each group is a Latin letter, and then the digits, Latin, Cyrillic and Greek letters that resemble it in either case. */
const lookalikeGroups = [
  'aаα', 'bвьβ', 'cсϲ', 'dԁ', 'eеєε', 'hнһη', 'jјϳ', 'kкκ', 'l1i|!іӏι', 'mмμ', 'nпν', 'o0оοσ', 'pрρ', 'qԛ', 'rг', 's5ѕ', 'tтτ', 'vѵ', 'wԝω',
  'xхχ', 'yуүγυ', 'zζ',
];
const latinByLookalike = new Map(lookalikeGroups.flatMap(([latin, ...others]) => others.map((other) => [other, latin])));
/** The table cannot judge these: other letters that can resemble Latin ones, and what imitates the page's "(You)" or an ID. */
const suspiciousPattern = new RegExp('[()\\u202A-\\u202E\\u2066-\\u2069\\p{sc=Cherokee}\\p{sc=Lisu}\\p{sc=Coptic}\\p{sc=Cans}]|' +
  '(?![a-zæœþð])\\p{sc=Latin}|[a-z2-7]{16}', 'u');
const mixedScriptPattern = /^(?=[^]*[a-z])[^]*(?![a-zæœþð])\p{L}/u;
/** The page's own words for a member, in both languages. */
const reservedSkeletons = ['', 'you', 'tú', 'member', 'miembro', 'unconfirmed member', 'an admin'].map(getSkeleton);

/** @param {string} name Two names that look alike have the same result. */
function getSkeleton(name) {
  return [...foldText(name.normalize('NFKC'))].map((character) => latinByLookalike.get(character) ?? character).join('')
    .replace(/[^\p{L}\p{N}]|\p{Default_Ignorable_Code_Point}/gu, '').replaceAll('rn', 'm').replaceAll('vv', 'w');
}

/** The names that members have used in one group, or among the contacts. */
export class NameIndex {
  /** @type {Map<string, Set<string>>} */
  #membersBySkeleton = new Map();
  /** @type {Set<string>} */
  #recordedPairs = new Set();
  /** @type {Set<string>} The fingerprints of those who have used a name that could be another's. */
  confusableMembers = new Set();
  /** Whether it has a name that was not compared with those of the whole group. */
  hasNewName = true;

  /**
   * @param {string} member
   * @param {string} name
   */
  recordName(member, name) {
    if (!name || this.#recordedPairs.has(member + name)) return;
    this.#recordedPairs.add(member + name);
    this.hasNewName = true;
    const skeleton = getSkeleton(name), folded = foldText(name.normalize('NFKC'));
    const members = (this.#membersBySkeleton.get(skeleton) ?? new Set()).add(member);
    this.#membersBySkeleton.set(skeleton, members);
    const isSuspicious = suspiciousPattern.test(folded) || suspiciousPattern.test(name.replace(/\p{L}/gu, '')) ||
      mixedScriptPattern.test(folded);
    if (isSuspicious || reservedSkeletons.includes(skeleton)) this.confusableMembers.add(member);
    if (members.size > 1) members.forEach((other) => this.confusableMembers.add(other));
  }
}

/** @type {Map<string, NameIndex>} By group ID, and '' for the chats. */
const indexes = new Map();

/** @param {string} groupId */
function getIndex(groupId) {
  const index = indexes.get(groupId) ?? new NameIndex();
  indexes.set(groupId, index);
  return index;
}

export function clearNames() {
  indexes.clear();
}

/** A stranger in a group can also imitate this member, or a contact who is not in it. */
export function recordOverviewNames() {
  const { profile, conversations } = state.overview;
  indexes.delete(''); // A nickname resolves a confusion between chats. An admin can give a group the name of any other.
  for (const { id, member = id, name, display_name } of conversations) getIndex('').recordName(member, name || display_name);
  for (const { id, last_message } of conversations.filter(({ is_group }) => is_group)) {
    const index = getIndex(id);
    index.recordName(profile.member, profile.name);
    for (const { member, name, display_name } of conversations) if (member) index.recordName(member, name || display_name);
    if (last_message) recordSenderNames([last_message]);
  }
}

/** @param {Authored[]} messages */
export function recordSenderNames(messages) {
  for (const { conversation_id, sender, sender_name } of messages) indexes.get(conversation_id)?.recordName(sender, sender_name);
}

/**
 * @param {string} conversationId
 * @param {History} history
 */
export function recordHistoryNames(conversationId, { messages, events }) {
  const index = indexes.get(conversationId);
  recordSenderNames(messages.flatMap((message) => [message, ...message.quoted ? [message.quoted] : []]));
  for (const { kind, actor, subject, text = '' } of events) {
    for (const participant of [actor, subject]) if (participant) index?.recordName(participant.member, participant.name);
    if (kind === 'renamed' && actor) index?.recordName(actor.member, text);
  }
}

/** @param {Conversation} group */
export function hasStaleNames({ id, is_group }) {
  return is_group && getIndex(id).hasNewName;
}

/** @param {Conversation} group Loads the names of those who have written nothing in the loaded part of its history. */
export async function loadGroupNames({ id }) {
  const index = getIndex(id);
  index.hasNewName = false;
  const pairs = await callMethod('listKnownNames', { conversation_id: id });
  const { hasNewName } = index; // A name may have arrived during the call.
  for (const [member, name] of pairs) index.recordName(member, name);
  index.hasNewName = hasNewName;
}

/**
 * @param {string} groupId It is '' for the chats, among which a group's ID replaces member. A direct chat has no index, because it has one other member.
 * @param {string} member
 * @param {string} name
 */
export function needsId(groupId, member, name) {
  const index = indexes.get(groupId);
  return Boolean(index) && (!name || Boolean(index?.confusableMembers.has(member)));
}
