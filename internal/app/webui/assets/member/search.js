// The search of stored messages.

import { renderButton } from '../shared/controls.js';
import { renderPage } from '../shared/page.js';
import { coalesceCalls } from '../shared/rpc.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { recordSenderNames } from './confusable_names.js';
import { foldText } from './fold.js';
import { state } from './state.js';
import { strings } from './strings/index.js';
/** @import { SearchResults } from './api.js' */

/** The characters of an excerpt that precede and follow the match. */
const leadingLength = 20;
const trailingLength = 100;

let pageIndex = 0;

export const refreshSearch = coalesceCalls(async () => {
  const { query } = state;
  if (!query && !state.searchResults) return;
  /** @type {SearchResults | null} A refused search has no matches. */
  let results = query ? { messages: [], page_index: 0, first_index: 0, total_count: 0 } : null;
  try {
    if (query) results = await callMethod('searchMessages', { text: query, page_index: pageIndex });
    recordSenderNames(results?.messages ?? []);
  } finally {
    if (query === state.query) state.searchResults = results;
    renderPage();
  }
}, 200);

/** @param {string} query */
export function startSearch(query) {
  state.query = query.trim();
  pageIndex = 0;
  renderPage();
  return refreshSearch();
}

/** @param {SearchResults} results */
export function renderSearchPager({ messages, page_index, first_index, total_count }) {
  const openPage = async (/** @type {number} */ index) => {
    pageIndex = index;
    await refreshSearch();
    document.querySelector('.list-heading')?.scrollIntoView();
  };
  return h('div', { class: 'row search-pager' },
    page_index > 0 && renderButton(strings.newerResults, () => openPage(page_index - 1), { class: 'button small' }),
    first_index + messages.length < total_count &&
      renderButton(strings.olderResults, () => openPage(page_index + 1), { class: 'button small' }));
}

/** @param {string} text It is shortened to the surroundings of its first match of state.query. */
export function renderMatch(text) {
  const characters = text.match(/\s+|\P{M}\p{M}*|\p{M}+/gu) ?? [];
  const folded = characters.map(foldText);
  const query = foldText(state.query);
  const sourceIndexes = folded.flatMap((part, index) => Array(part.length).fill(index));
  const offset = folded.join('').indexOf(query);
  const [start, end] = offset < 0 ? [0, 0] : [sourceIndexes[offset], sourceIndexes[offset + query.length] ?? characters.length];
  const renderRange = (/** @type {number} */ from, /** @type {number} */ to) =>
    renderText(characters.slice(Math.max(from, 0), to).join(''));
  return h('span', { dir: 'auto' },
    start > leadingLength && '…', renderRange(start - leadingLength, start), h('mark', {}, renderRange(start, end)),
    renderRange(end, end + trailingLength));
}
