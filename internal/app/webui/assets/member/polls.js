// Creating a poll, voting, and the totals.

import { InputError, renderButton, renderField } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { renderPage } from '../shared/page.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { showSentMessage } from './composer.js';
import { openResponsesDialog } from './reactions.js';
import { openSendDialog } from './send_dialog.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { Message, Poll } from './api.js' */
/** @import { MessageQueuer } from './send_dialog.js' */

const minOptionCount = 2;
/** client.MaxPollOptionCount. */
const maxOptionCount = 12;

/** @param {string} conversation_id No text within the fields' lengths exceeds the client's limits in bytes. */
export async function openPollDialog(conversation_id) {
  let fieldCount = minOptionCount;
  /** @param {number} index Typing in the last field adds another. */
  const renderOptionField = (index) => renderField(strings.pollOption(index + 1), {
    name: 'option', maxLength: 85,
    onInput: () => {
      fieldCount = Math.min(Math.max(fieldCount, index + 2), maxOptionCount);
      renderPage();
    },
  });
  /** @type {(values: FormValues, queueMessage: MessageQueuer) => Promise<void>} */
  const onSubmit = (values, queueMessage) => {
    const options = values.getAll('option').map((option) => String(option).trim()).filter(Boolean);
    const distinctCount = new Set(options.map((option) => option.toUpperCase().toLowerCase())).size;
    if (options.length < minOptionCount || distinctCount < options.length) throw new InputError(strings.invalidOptions);
    return queueMessage(() => callMethod('createPoll', { conversation_id, text: values.getText('question').trim(), options }));
  };
  const isSent = await openSendDialog(strings.createPoll, { conversationId: conversation_id, onSubmit },
    renderField(strings.pollQuestion, { name: 'question', required: true, maxLength: 340, pattern: '.*\\S.*', autofocus: true }),
    () => Array.from({ length: fieldCount }, (_, index) => renderOptionField(index)),
    h('small', {}, strings.votesNotSecret));
  if (isSent) await showSentMessage(conversation_id);
}

/**
 * @param {Message} message
 * @param {Poll} poll Its options are numbered from 1. Choosing one's own again withdraws the vote.
 * @param {boolean} canVote
 * @param {number} tabIndex
 */
export function renderPoll(message, { options, own_vote }, canVote, tabIndex) {
  const totalCount = options.reduce((sum, { vote_count }) => sum + vote_count, 0);
  const disabled = !canVote || message.state !== 'delivered';
  const openVotes = () => openResponsesDialog(message, strings.votes, ({ option = 0 }) =>
    option > 0 && renderText(options[option - 1]?.text ?? ''));
  return h('div', { class: 'poll', role: 'group', 'aria-label': strings.kinds.poll },
    options.map(({ text, vote_count }, index) => {
      const isOwn = own_vote === index + 1;
      return renderButton([
        h('span', { class: 'vote-mark' }, isOwn && renderIcon('check')), h('span', { class: 'grow' }, renderText(text)),
        h('strong', { 'aria-hidden': true }, String(vote_count)), h('span', { class: 'visually-hidden' }, strings.voteCount(vote_count)),
      ], () => applyChange('vote', { id: message.id, option: isOwn ? 0 : index + 1 }), {
        class: 'poll-option', 'aria-pressed': isOwn, disabled, tabIndex, style: { '--share': `${100 * vote_count / (totalCount || 1)}%` },
      });
    }),
    h('div', { class: 'row' },
      h('small', { class: 'grow' }, strings.votesNotSecret),
      totalCount > 0 && renderButton(strings.voteCount(totalCount), openVotes, { class: 'link-button', tabIndex })));
}
