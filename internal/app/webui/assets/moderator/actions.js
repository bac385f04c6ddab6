// The dialogs that confirm an action. Each is bound to the member and the cases that it shows.

import { openFormDialog, renderBanner, renderButton, renderCheckbox, renderDefinitions, renderField } from '../shared/controls.js';
import { formatTime } from '../shared/locale.js';
import { renderPage, showToast } from '../shared/page.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { renderReportedText } from './evidence.js';
import { formatUses, isInviteActive, renderInviteName } from './invites.js';
import { formatAction, formatCount, reasonLabels, renderCaseBadges, renderSender, renderStanding, secondsPerDay } from './labels.js';
import { applyChange, refreshState, state } from './store.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { Case, Invite, Standing } from './api.js' */

const suspensionDayCounts = [1, 3, 7, 14, 28, 90];

const consequences = {
  dismiss: 'The case closes with no sanction. The reporter is told, and the sender is not.',
  warn: 'The sender sees a warning, which names no message and no reporter.',
  suspend: 'The sender cannot send or receive until the suspension ends. They can appeal it once.',
  reinstate: 'The member can send and receive again.',
  escalate: 'The case moves to the top of the queue, and only a senior moderator can close it.',
};

/** @typedef {keyof typeof consequences} Action */
/**
 * @typedef {object} Target
 * @property {string} member
 * @property {Standing} standing
 * @property {Invite | null} invite
 * @property {string} [claimant] The name of another moderator who has claimed the member's cases.
 * @property {Case} [selectedCase] Without it, the action is on the member.
 * @property {string} [closedCaseId] Its reporters are told of a suspension of the member.
 * @property {Case[]} [otherCases] The member's.
 */

/** The note of the last refused action. The next dialog about that member starts with it. */
let refused = { member: '', note: '' };

export function isSenior() {
  return Boolean(state.summary?.moderator.senior);
}

/**
 * @param {Action} action
 * @param {Case} listed
 */
export function canActOnCase(action, listed) {
  return listed.state === 'CASE_STATE_OPEN' || (listed.state === 'CASE_STATE_ESCALATED' && action !== 'escalate' && isSenior());
}

/**
 * @param {Action} action
 * @param {() => Target | undefined} findTarget It uses the loaded data, and returns undefined if action does not apply to that.
 */
export function renderActionButton(action, findTarget) {
  const target = findTarget();
  const attributes = { key: action, 'data-action': action, class: action === 'suspend' ? 'button danger' : 'button' };
  return target && renderButton(formatAction(action), () => openActionDialog(action, target, findTarget), attributes);
}

/** Suspends a member who may have no case, such as one whose device was stolen. */
export function renderSuspendByIdButton() {
  /** @param {FormValues} values */
  const onSubmit = (values) => applyChange('takeAction',
    { action: 'ACTION_SUSPEND', member: values.getText('member'), ...readTerms(values) });
  const openDialog = () => openFormDialog('Suspend a member', { submitLabel: 'Suspend', isDestructive: true, onSubmit },
    h('p', {}, 'The member cannot send or receive until the suspension ends. It replaces a current one.'),
    renderField('Whole member ID', { name: 'member', required: true, autofocus: true }),
    renderDurationField(),
    renderReasonField(),
    renderNoteField(false));
  return renderButton('Suspend a member', openDialog, { class: 'button danger' });
}

/** @param {FormValues} values */
function readTerms(values) {
  return { note: values.getText('note'), reason: Number(values.getText('reason')), duration_seconds: Number(values.getText('duration')) };
}

function renderDurationField() {
  return h('label', { class: 'field' },
    h('span', {}, 'Length'),
    h('select', { name: 'duration' }, h('option', { value: 0 }, 'Until reinstated'),
      suspensionDayCounts.map((dayCount) => h('option', { value: dayCount * secondsPerDay }, formatCount(dayCount, 'day')))));
}

/** @param {boolean} autofocus */
function renderNoteField(autofocus, defaultValue = '') {
  return renderField('Note (optional)', { name: 'note', rows: 2, autofocus, defaultValue },
    'It goes into the audit log. Members never see it.');
}

/** The reporter's category is not preselected: it could tell the sender which message was reported. */
function renderReasonField() {
  return h('label', { class: 'field' },
    h('span', {}, 'Reason that the member sees'),
    h('select', { name: 'reason' }, Object.entries(reasonLabels).map(([value, label]) => h('option', { value }, label))),
    h('small', {}, 'Keep the general reason if a specific one would point to one message, and so to its reporter. ',
      state.summary?.contact ? ['They are told to ask: ', renderText(state.summary.contact)]
        : 'The administrator has set no contact, so they are told to ask whoever invited them.'));
}

/**
 * Moderation refuses the action if a case no longer matches what the moderator saw.
 * @param {Case[]} shownCases
 */
function describeCases(shownCases) {
  return {
    case_ids: shownCases.map(({ id }) => id),
    expected_cases: shownCases.map((shown) =>
      ({ id: shown.id, state: shown.state, category: shown.category, priority: shown.priority, reopen_count: shown.reopen_count })),
  };
}

/**
 * @param {Action} action
 * @param {Target} target
 */
function listCandidates(action, { otherCases = [] }) {
  return otherCases.filter((other) => canActOnCase(action, other));
}

/**
 * @param {Action} action
 * @param {Target} target
 * @param {FormValues} values
 */
function takeAction(action, target, values) {
  const { member, standing, invite, selectedCase, closedCaseId } = target;
  return applyChange('takeAction', {
    action: `ACTION_${action.toUpperCase()}`,
    ...readTerms(values),
    revoked_invite_id: values.has('revoke') ? invite?.id : undefined,
    // Only these two actions can undo a decision that followed the standing that was shown.
    expected_standing: action === 'suspend' || action === 'reinstate' ? standing ?? {} : undefined,
    ...(selectedCase
      ? describeCases([selectedCase, ...listCandidates(action, target).filter(({ id }) => values.getAll('case').includes(id))])
      : { member, amended_case_id: closedCaseId }),
  });
}

/**
 * The dialog keeps showing target, so that a poll cannot change what a click confirms. Only a refusal replaces it with current data.
 * @param {Action} action
 * @param {Target} target
 * @param {() => Target | undefined} findTarget
 */
async function openActionDialog(action, target, findTarget) {
  const { member } = target;
  let changeText = '';
  const initialCandidates = listCandidates(action, target);
  /** @param {FormValues} values */
  const onSubmit = (values) => takeAction(action, target, values).catch(async (error) => {
    refused = { member, note: values.getText('note') };
    await refreshState();
    const current = findTarget();
    const hasChanged = JSON.stringify(current) !== JSON.stringify(target);
    if (!current) changeText = 'This action no longer applies. Your note is kept for your next action on this member.';
    else if (hasChanged) changeText = 'The data has changed. This dialog now shows the current state.';
    target = current ?? target;
    renderPage();
    throw error;
  });
  const label = formatAction(action);
  const result = await openFormDialog(label, { submitLabel: label, isDestructive: action === 'suspend', onSubmit },
    h('p', {}, consequences[action]),
    () => [changeText && renderBanner('warning', changeText), renderTarget(target)],
    action === 'suspend' && renderDurationField(),
    (action === 'warn' || action === 'suspend') && renderReasonField(),
    renderNoteField(true, refused.member === member ? refused.note : ''),
    () => [action === 'suspend' && renderRevocationCheckbox(target.invite),
      renderCandidates(listCandidates(action, target), initialCandidates)]);
  if (!result) return;
  refused = { member: '', note: '' };
  showToast('Done, and recorded in the audit log.');
}

/** @param {Target} target */
function renderTarget({ member, standing, claimant, selectedCase }) {
  const changedTime = Number(!standing?.suspended && standing?.ends_unix_ms) || Number(standing?.changed_unix_ms ?? 0);
  return renderDefinitions([
    ['Sender', [renderSender({ sender: member }), ' ', renderStanding(standing)]],
    [standing?.suspended ? 'Suspended' : 'Reinstated', changedTime > 0 && formatTime(changedTime)],
    ['Claimed by', claimant],
    ['Case', selectedCase && h('span', { class: 'row wrap' }, renderCaseBadges(selectedCase))],
  ]);
}

/** @param {Invite | null} invite */
function renderRevocationCheckbox(invite) {
  return invite && isInviteActive(invite) && renderCheckbox(['Also revoke the invite that admitted them: ', renderInviteName(invite)],
    { name: 'revoke' }, `${formatUses(invite)} used. Until it is revoked, they can join again as a new member.`);
}

/**
 * @param {Case[]} candidates The whole text is shown, so that a harmless first line cannot hide a threat.
 * @param {Case[]} initialCandidates Those at the opening of the dialog.
 */
function renderCandidates(candidates, initialCandidates) {
  const excluded = initialCandidates.filter(({ id }) => candidates.every((other) => other.id !== id));
  const selectAll = () => document.querySelectorAll('dialog [name="case"]').forEach((input) => Object.assign(input, { checked: true }));
  return candidates.length + excluded.length > 0 && h('fieldset', { class: 'stack compact' },
    h('legend', {}, 'Also apply to these cases'),
    h('div', {}, renderButton('Select all', selectAll, { class: 'link-button' })),
    excluded.map(({ id }) => h('small', { key: id }, 'Case ', h('code', {}, id), ' has changed, and is no longer included.')),
    // A case that has changed gets a new key, and so loses its selection.
    candidates.map((other) => h('div', { key: JSON.stringify(describeCases([other])) }, renderCheckbox(
      [h('span', { class: 'row wrap' }, renderCaseBadges(other), h('code', {}, other.id)), renderReportedText(other.message)],
      { name: 'case', value: other.id }))));
}
