// The dialogs that confirm an action. Each is bound to the member and the cases that it shows.

import { openFormDialog, renderButton, renderCheckbox, renderDefinitions, renderField } from '../shared/controls.js';
import { html } from '../shared/dom.js';
import { showToast } from '../shared/page.js';
import { renderText } from '../shared/text.js';
import { renderReportedText } from './evidence.js';
import { formatUses, isInviteActive, renderInviteName } from './invites.js';
import { formatAction, reasonLabels, renderCaseBadges, renderSender } from './labels.js';
import { applyChange, state } from './store.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { Case, Invite, Standing } from './api.js' */

const consequences = {
  dismiss: 'The case closes with no sanction. The reporter is told, and the sender is not.',
  warn: 'The sender sees a warning, which names no message and no reporter.',
  suspend: 'The sender cannot send or receive until a moderator reinstates them.',
  reinstate: 'The member can send and receive again.',
  escalate: 'The case moves to the top of the queue, and only a senior moderator can close it.',
};

/** @typedef {keyof typeof consequences} Action */
/**
 * @typedef {object} Target
 * @property {string} member
 * @property {Standing} standing
 * @property {Invite | null} invite
 * @property {Case} [selectedCase] Without it, the action is on the member.
 * @property {string} [closedCaseId] Its reporters are told of a suspension of the member.
 * @property {Case[]} [otherCases] The member's.
 */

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
 * @param {Target} target
 */
export function renderActionButton(action, target) {
  return renderButton(formatAction(action), () => openActionDialog(action, target), { key: action, class: action === 'suspend' ? 'button danger' : 'button' });
}

/** Suspends a member who may have no case, such as one whose device was stolen. */
export function renderSuspendByIdButton() {
  /** @param {FormValues} values */
  const onSubmit = (values) => applyChange('takeAction',
    { action: 'ACTION_SUSPEND', member: values.getText('member'), note: values.getText('note'), reason: Number(values.getText('reason')) });
  const openDialog = () => openFormDialog('Suspend a member', { submitLabel: 'Suspend', isDestructive: true, onSubmit },
    html.p({}, 'The member cannot send or receive until a moderator reinstates them.'),
    renderField('Whole member ID', { name: 'member', required: true, autofocus: true }),
    renderReasonField(),
    renderNoteField(false));
  return renderButton('Suspend a member', openDialog, { class: 'button danger' });
}

/** @param {boolean} autofocus */
function renderNoteField(autofocus) {
  return renderField('Note (optional)', { name: 'note', rows: 2, autofocus }, 'It goes into the audit log. Members never see it.');
}

/** The reporter's category is not preselected: it could tell the sender which message was reported. */
function renderReasonField() {
  return html.label({ class: 'field' },
    html.span({}, 'Reason that the member sees'),
    html.select({ name: 'reason' }, Object.entries(reasonLabels).map(([value, label]) => html.option({ value }, label))),
    html.small({}, 'Keep the general reason if a specific one would point to one message, and so to its reporter. ',
      state.summary?.contact ? ['They are told to ask: ', renderText(state.summary.contact)] : 'The administrator has set no contact, so they are told to ask whoever invited them.'));
}

/**
 * Moderation refuses the action if a case no longer matches what the moderator saw.
 * @param {Case[]} shownCases
 */
function describeCases(shownCases) {
  return {
    case_ids: shownCases.map(({ id }) => id),
    expected_cases: shownCases.map((shown) => ({ id: shown.id, state: shown.state, category: shown.category, priority: shown.priority, reopen_count: shown.reopen_count })),
  };
}

/**
 * @param {Action} action
 * @param {Target} target
 */
async function openActionDialog(action, { member, standing, invite, selectedCase, closedCaseId, otherCases = [] }) {
  const candidates = otherCases.filter((other) => canActOnCase(action, other));
  /** @param {FormValues} values */
  const onSubmit = (values) => applyChange('takeAction', {
    action: `ACTION_${action.toUpperCase()}`,
    note: values.getText('note'),
    reason: Number(values.getText('reason')),
    revoked_invite_id: values.has('revoke') ? invite?.id : undefined,
    // Only these two actions can undo a decision that followed the standing that was shown.
    expected_standing: action === 'suspend' || action === 'reinstate' ? standing ?? {} : undefined,
    ...(selectedCase
      ? describeCases([selectedCase, ...candidates.filter(({ id }) => values.getAll('case').includes(id))])
      : { member, amended_case_id: closedCaseId }),
  });
  const selectAll = () => document.querySelectorAll('dialog [name="case"]').forEach((input) => Object.assign(input, { checked: true }));
  const label = formatAction(action);
  const result = await openFormDialog(label, { submitLabel: label, isDestructive: action === 'suspend', onSubmit },
    html.p({}, consequences[action]),
    renderDefinitions([['Sender', renderSender({ sender: member })]]),
    (action === 'warn' || action === 'suspend') && renderReasonField(),
    renderNoteField(true),
    action === 'suspend' && invite && isInviteActive(invite) && renderCheckbox(['Also revoke the invite that admitted them: ', renderInviteName(invite)], { name: 'revoke' },
      `${formatUses(invite)} used. Until it is revoked, they can join again as a new member.`),
    candidates.length > 0 && html.fieldset({ class: 'stack compact' },
      html.legend({}, 'Also apply to these cases'),
      html.div({}, renderButton('Select all', selectAll, { class: 'link-button' })),
      // The whole text is shown, so that a harmless first line cannot hide a threat.
      candidates.map((other) => renderCheckbox([html.span({ class: 'row wrap' }, renderCaseBadges(other), html.code({}, other.id)), renderReportedText(other.message)], { name: 'case', value: other.id }))));
  if (result) showToast('Done, and recorded in the audit log.');
}
