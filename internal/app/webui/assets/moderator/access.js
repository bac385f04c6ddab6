// The administrator's settings: moderator credentials, and the contact for sanctioned members.

import { confirmAction, openFormDialog, renderButton, renderCheckbox, renderCopyableCode, renderField } from '../shared/controls.js';
import { openDialog } from '../shared/page.js';
import { renderFingerprint } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { renderTable } from './pager.js';
import { applyChange, state } from './store.js';
/** @import { Content } from '../shared/vendor/preact.js' */
/** @import { Moderator } from './api.js' */
/** @import { View } from './store.js' */

/** @type {Moderator[] | undefined} */
let moderators;

/** @type {View} */
export const moderatorsView = {
  title: 'Moderators',
  icon: 'group',
  isAllowed: () => state.summary?.moderator.name === 'admin',
  loadData: async () => ({ moderators } = await callMethod('listModerators', {})),
  renderControls: () => [renderButton('Contact for members', editContact), renderButton('Add inviter', addInviter),
    renderButton('Add moderator', addModerator, { class: 'button primary' })],
  renderContent: () => renderTable('Moderator credentials', ['Name', 'Role', 'Own member ID', 'Action'],
    moderators?.map(({ name, senior, member, invite_quota }) => [
    name, name, Number(invite_quota) > 0 ? `Inviter, ${invite_quota} people in 30 days` : senior ? 'Senior moderator' : 'Moderator',
    member ? renderFingerprint(member) : 'Not a member',
    renderButton('Revoke', () => confirmRevocation(name), { class: 'button small danger' }),
  ])),
};

/** @param {string} name */
function confirmRevocation(name) {
  confirmAction('Revoke', `The credential of ${name} stops working at once.`, () => applyChange('revokeModerator', { name }));
}

/**
 * @param {string} title
 * @param {string} instruction
 * @param {string} code
 * @param {Content} [otherButton]
 */
export function showSecret(title, instruction, code, otherButton) {
  return openDialog(title,
    () => [h('p', {}, `Copy it now: it is shown only once. ${instruction}`), renderCopyableCode('Code', code, otherButton)]);
}

async function editContact() {
  await openFormDialog('Contact for members',
    { submitLabel: 'Save', onSubmit: (values) => applyChange('setContact', { text: values.getText('text') }) },
    renderField('Whom to ask', { name: 'text', defaultValue: state.summary?.contact, autofocus: true },
      'Warned and suspended members see it. Give an email address, a phone number or an office: a suspended member cannot use Hush.'));
}

function renderNameField() {
  return renderField('Name', { name: 'name', required: true, autofocus: true },
    'Letters, digits, dots, underscores and hyphens. It appears in the audit log.');
}

async function addInviter() {
  const added = await openFormDialog('Add inviter', {
    submitLabel: 'Add',
    onSubmit: (values) => applyChange('addModerator',
      { name: values.getText('name'), member: '', senior: false, invite_quota: String(Number(values.getText('quota'))) }),
  },
  h('p', {}, 'An inviter creates and revokes their own invites, and sees no case.'),
  renderNameField(),
  renderField('People in 30 days', { name: 'quota', type: 'number', min: 1, max: 10_000, defaultValue: 100, required: true }));
  if (added) await showSecret('Inviter credential', 'The inviter saves it in a file, and runs “hush mod ui --credential FILE”.',
    added.credential);
}

async function addModerator() {
  const added = await openFormDialog('Add moderator', {
    submitLabel: 'Add',
    onSubmit: (values) => applyChange('addModerator',
      { name: values.getText('name'), member: values.getText('member'), senior: values.has('senior'), invite_quota: '0' }),
  },
  renderNameField(),
  renderField('Own member ID', { name: 'member' }, 'Enter it if they are a member. It hides the cases about them.'),
  renderCheckbox('Senior moderator', { name: 'senior' }, 'Can close escalated cases.'));
  if (added) await showSecret('Moderator credential', 'The moderator saves it in a file, and runs “hush mod ui --credential FILE”.',
    added.credential);
}
