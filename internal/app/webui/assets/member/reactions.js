// Reactions, and the list of who has reacted or voted.

import { renderButton } from '../shared/controls.js';
import { formatTime } from '../shared/locale.js';
import { openDialog } from '../shared/page.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { recordSenderNames } from './confusable_names.js';
import { renderAuthor } from './names.js';
import { renderReportButton } from './report_dialog.js';
import { findShownMessage, followMessage } from './shown_messages.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
/** @import { Content } from '../shared/vendor/preact.js' */
/** @import { Message, MessageResponse } from './api.js' */

const offeredEmoji = ['👍', '❤️', '✊', '😂', '😮', '😢', '👎'];
/** A bubble counts the members of further reactions together. */
const maxShownCount = 5;

/**
 * @param {Message} message
 * @param {() => void} closeDialog
 */
export function renderReactionPicker({ id, reactions = [] }, closeDialog) {
  const ownEmoji = reactions.find(({ is_own }) => is_own)?.emoji;
  const setReaction = (/** @type {string} */ emoji) => {
    closeDialog();
    return applyChange('react', { id, text: emoji === ownEmoji ? '' : emoji });
  };
  return h('div', { class: 'reaction-picker', role: 'group', 'aria-label': strings.react },
    [...new Set(offeredEmoji.concat(ownEmoji ?? []))].map((emoji) =>
      renderButton(emoji, () => setReaction(emoji), { class: 'icon-button', 'aria-pressed': emoji === ownEmoji })));
}

/**
 * @param {Message} message
 * @param {number} tabIndex
 */
export function renderReactions(message, tabIndex) {
  const { reactions = [] } = message;
  const otherCount = reactions.slice(maxShownCount).reduce((sum, { count }) => sum + count, 0);
  const openList = () => openResponsesDialog(message, strings.reactions, renderEmoji);
  return reactions.length > 0 && h('div', { class: 'reactions' }, renderButton([
    h('span', { class: 'visually-hidden' }, `${strings.reactions}: `),
    reactions.slice(0, maxShownCount).map(({ emoji, count, is_own }) =>
      h('span', { class: `badge ${is_own ? 'success' : 'neutral'}` }, renderText(emoji), ` ${count}`)),
    otherCount > 0 && h('span', { class: 'badge neutral' }, `+${otherCount}`),
  ], openList, { class: 'row wrap', tabIndex }));
}

/** @typedef {MessageResponse & {conversation_id: string}} ListedResponse */

/** @param {MessageResponse} response */
function renderEmoji({ emoji }) {
  return emoji && renderText(emoji);
}

/** @param {Message} message */
export async function loadResponses({ id, conversation_id }) {
  const responses = (await callMethod('listResponses', { id })).map((response) => ({ ...response, conversation_id }));
  recordSenderNames(responses);
  return responses;
}

/**
 * @param {ListedResponse[]} responses
 * @param {(response: MessageResponse) => Content} renderChoice
 */
function renderResponses(responses, renderChoice) {
  return h('ul', { class: 'stack compact responses' }, responses.filter(renderChoice).map((response) =>
    h('li', { key: response.id, class: 'row' },
      h('span', { class: 'grow' }, h('span', { class: 'row' }, renderAuthor(response)), h('small', {}, formatTime(response.time))),
      h('span', { class: 'choice' }, renderChoice(response)),
      response.emoji && response.direction === 'in' && renderReportButton(response.id, 'link-button'))));
}

/** @param {ListedResponse[]} responses Those that no longer count can still be reported. */
export function renderReplacedReactions(responses) {
  const replaced = responses.filter(({ is_replaced }) => is_replaced);
  return replaced.length > 0 && h('details', {}, h('summary', {}, strings.replacedResponses), renderResponses(replaced, renderEmoji));
}

/**
 * Lists the responses for which renderChoice returns content. A replaced one is listed last.
 * @param {Message} message
 * @param {string} title
 * @param {(response: MessageResponse) => Content} renderChoice
 */
export async function openResponsesDialog(message, title, renderChoice) {
  const responses = (await loadResponses(message)).filter(renderChoice);
  const mayHaveLateReaction = Boolean(message.timer_seconds) && responses.some(renderEmoji);
  await followMessage(message, () => openDialog(title, () => (findShownMessage(message.id)
    ? [renderResponses(responses.filter(({ is_replaced }) => !is_replaced), renderChoice), renderReplacedReactions(responses)]
    : h('p', {}, strings.errors.not_found, mayHaveLateReaction && ` ${strings.lateReactionHint}`))));
}
