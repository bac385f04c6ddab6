// The pending appeals, which senior moderators answer.

import { openFormDialog, renderButton, renderDefinitions, renderField } from '../shared/controls.js';
import { formatTime } from '../shared/locale.js';
import { showToast } from '../shared/page.js';
import { renderEvidence, renderFingerprint, renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { isSenior } from './actions.js';
import { callMethod } from './api.js';
import { formatSuspensionEnd, formatTimeDistance, reasonLabels, renderMemberLink } from './labels.js';
import { describeLoading, Pager } from './pager.js';
import { applyChange, state } from './store.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { SuspendedMember } from './api.js' */
/** @import { View } from './store.js' */

const appeals = new Pager('appeals', () => ({}), (_, page) => callMethod('listAppeals', page), (response) => response.members);

/** @type {View} */
export const appealsView = {
  title: 'Appeals',
  icon: 'reply',
  isAllowed: isSenior,
  countWaiting: () => Number(state.summary?.appeal_count),
  pollData: () => appeals.loadPage(),
  renderControls: () => h('small', {}, 'Oldest first.'),
  renderContent: () => [
    appeals.items?.length ? appeals.items.map(renderAppeal)
      : h('div', { class: 'card' }, h('p', { class: 'empty' }, appeals.items ? 'No appeal is waiting.' : describeLoading())),
    appeals.renderControls(),
  ],
};

/** @param {SuspendedMember} listed */
function renderAppealText({ appeal }) {
  return renderEvidence(btoa(String.fromCharCode(...new TextEncoder().encode(appeal?.text))));
}

/** @param {SuspendedMember} listed */
function renderAppeal(listed) {
  const { member, standing, suspension, appeal } = listed;
  return h('article', { key: member, class: 'card stack appeal' },
    h('h2', {}, `Appeal from ${formatTimeDistance(appeal?.submitted_unix_ms ?? '0')} ago`),
    renderAppealText(listed),
    renderDefinitions([
      ['Member and cases', renderMemberLink(member)],
      ['Suspended', [formatTime(Number(standing?.changed_unix_ms)), suspension?.moderator && ` by ${suspension.moderator}`]],
      ['Ends', formatSuspensionEnd(standing)],
      ['Reason', reasonLabels[suspension?.reason ?? 0]],
      ['Note', suspension?.note && renderText(suspension.note)],
    ]),
    h('div', { class: 'row wrap' },
      renderButton('Reinstate', () => openAnswerDialog('Reinstate', 'ACTION_REINSTATE', listed)),
      renderButton('Keep suspended', () => openAnswerDialog('Keep suspended', 'ACTION_UPHOLD', listed), { class: 'button danger' })));
}

/**
 * @param {string} label
 * @param {string} action
 * @param {SuspendedMember} listed
 */
async function openAnswerDialog(label, action, listed) {
  const { member, standing } = listed, isUphold = action === 'ACTION_UPHOLD';
  /** @param {FormValues} values */
  const onSubmit = (values) => applyChange('takeAction',
    { action, member, appeal_answer: values.getText('answer'), expected_standing: standing ?? {}, note: '', reason: 0 });
  const result = await openFormDialog(label, { submitLabel: label, isDestructive: isUphold, onSubmit },
    h('p', {}, isUphold ? 'The member cannot appeal this suspension again.' : 'The member can send and receive again.'),
    renderDefinitions([['Member', renderFingerprint(member)]]),
    renderAppealText(listed),
    renderField('Answer', { name: 'answer', rows: 3, required: true, autofocus: true },
      'The member reads it. Quote no reported message: that would point to its reporter.'));
  if (result) showToast('Answered, and recorded in the audit log.');
}
