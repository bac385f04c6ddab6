// Completes "@" in a group's composer with a member's name. A mention is plain text, which each member's client looks for.

import { renderButton } from '../shared/controls.js';
import { renderText } from '../shared/text.js';
import { useLayoutEffect, useState } from '../shared/vendor/hooks.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { needsId } from './confusable_names.js';
import { matchesQuery } from './fold.js';
import { renderAvatar, renderShortId } from './names.js';
import { strings } from './strings/index.js';
/** @import { GroupMember } from './api.js' */

const maxSuggestionCount = 4;
const queryPattern = /(?<=^|\s)@([^\s@]{0,32})$/u;

const getComposer = () => /** @type {HTMLTextAreaElement | null} */ (document.querySelector('#composer'));

/** Returns the text between an "@" and the composer's caret. */
function readQuery() {
  const input = getComposer();
  return input ? queryPattern.exec(input.value.slice(0, input.selectionEnd))?.[1] : undefined;
}

/** @param {string} name */
function insertMention(name) {
  const input = getComposer(), query = readQuery();
  if (!input || query === undefined) return;
  input.setRangeText(`${name} `, input.selectionEnd - query.length, input.selectionEnd, 'end');
  input.focus();
  input.dispatchEvent(new Event('input', { bubbles: true }));
}

/** Takes the first suggestion, and returns whether there was one. */
export function acceptSuggestion() {
  const first = /** @type {HTMLElement | null} */ (document.querySelector('.mention-list button'));
  first?.click();
  return Boolean(first);
}

/** @param {{groupId: string}} props It has its own state, because typing does not render the page. */
export function MentionList({ groupId }) {
  const [query, setQuery] = useState(/** @type {string | undefined} */ (undefined));
  const [members, setMembers] = useState(/** @type {GroupMember[]} */ ([]));
  const isOpen = query !== undefined;
  useLayoutEffect(() => {
    const controller = new AbortController(), { signal } = controller;
    for (const type of ['input', 'selectionchange']) document.addEventListener(type, () => setQuery(readQuery()), { signal });
    return () => controller.abort();
  }, []);
  useLayoutEffect(() => {
    if (isOpen) callMethod('listGroupMembers', { conversation_id: groupId }).then(setMembers, () => {}); // Typing continues without it.
  }, [isOpen]);
  useLayoutEffect(() => setQuery(readQuery())); // A send empties the composer without an event.
  const matches = members.filter(({ display_name, is_self }) => isOpen && display_name && !is_self && matchesQuery(display_name, query));
  return matches.length > 0 && h('div', { class: 'mention-list', role: 'group', 'aria-label': strings.mentionMember },
    matches.slice(0, maxSuggestionCount).map(({ member, display_name }) => renderButton([
      renderAvatar(member, display_name), h('span', { class: 'truncate' }, renderText(display_name)),
      needsId(groupId, member, display_name) && renderShortId(member),
    ], () => insertMention(display_name), { key: member, class: 'list-row', onMouseDown: (event) => event.preventDefault() })));
}
