// Invite codes and moderator credentials.

import { confirmAction, openFormDialog, renderBadge, renderButton, renderCheckbox, renderCopyableCode, renderField } from '../shared/controls.js';
import { html } from '../shared/dom.js';
import { formatTime } from '../shared/locale.js';
import { openDialog } from '../shared/page.js';
import { renderFingerprint, renderText } from '../shared/text.js';
import { callMethod } from './api.js';
import { formatCount } from './labels.js';
import { Pager, renderTable } from './pager.js';
import { applyChange, getCurrentTime, state } from './store.js';
/** @import { Invite, Moderator } from './api.js' */
/** @import { View } from './store.js' */

const secondsPerDay = 86400;

const invites = new Pager((page) => callMethod('listInvites', page));
/** @type {Moderator[] | undefined} */
let moderators;

/** @type {View} */
export const invitesView = {
  title: 'Invites',
  icon: 'link',
  isPolled: true,
  loadData: () => invites.loadPage(),
  renderControls: () => [html.small({}, formatCount(state.summary?.member_count ?? 0, 'member')), renderButton('New invite', createInvite, { class: 'button primary' })],
  renderContent: () => [
    renderTable('Invite codes', ['Invite', 'State', 'Used', 'Expires', 'Created by', 'Action'], invites.response?.invites.map((invite) => {
      const inviteState = getInviteState(invite);
      return [
        invite.id,
        [renderText(invite.label), html.small({}, html.code({}, invite.id))],
        renderBadge(inviteState, inviteState === 'Active' ? 'success' : 'neutral'),
        `${invite.use_count} of ${invite.use_limit}`,
        formatTime(Number(invite.expires_unix_ms)),
        invite.creator,
        inviteState === 'Active' && renderRevokeButton('The code stops working. Members who have joined stay.', () => applyChange('revokeInvite', { id: invite.id })),
      ];
    })),
    invites.renderControls(),
  ],
};

/** @type {View} */
export const moderatorsView = {
  title: 'Moderators',
  icon: 'group',
  loadData: async () => ({ moderators } = await callMethod('listModerators', {})),
  renderControls: () => renderButton('Add moderator', addModerator, { class: 'button primary' }),
  renderContent: () => renderTable('Moderator credentials', ['Name', 'Role', 'Own member ID', 'Action'], moderators?.map(({ name, senior, member }) => [
    name, name, senior ? 'Senior moderator' : 'Moderator', member ? renderFingerprint(member) : 'Not a member',
    renderRevokeButton(`The credential of ${name} stops working at once.`, () => applyChange('revokeModerator', { name })),
  ])),
};

/** @param {Invite} invite */
function getInviteState({ revoked, expires_unix_ms, use_count, use_limit }) {
  if (revoked) return 'Revoked';
  if (Number(use_count) >= Number(use_limit)) return 'Used up';
  return Number(expires_unix_ms) <= getCurrentTime() ? 'Expired' : 'Active';
}

/**
 * @param {string} consequence
 * @param {() => Promise<unknown>} action
 */
function renderRevokeButton(consequence, action) {
  return renderButton('Revoke', () => confirmAction('Revoke', consequence, action), { class: 'button small danger' });
}

/**
 * @param {string} title
 * @param {string} instruction
 * @param {string} code
 */
function showSecret(title, instruction, code) {
  return openDialog(title, () => [html.p({}, `Copy it now: it is shown only once. ${instruction}`), renderCopyableCode('Code', code)]);
}

async function createInvite() {
  const created = await openFormDialog('New invite', {
    submitLabel: 'Create',
    onSubmit: (values) => applyChange('createInvite', {
      label: values.getText('label'), use_limit: Number(values.getText('uses')), lifetime_seconds: Number(values.getText('days')) * secondsPerDay,
    }),
  },
  renderField('Label (optional)', { name: 'label', autofocus: true }, 'Only moderators see it.'),
  renderField('Number of people', { name: 'uses', type: 'number', min: 1, max: 1_000_000, defaultValue: 1, required: true }),
  renderField('Days until it expires', { name: 'days', type: 'number', min: 1, max: 365, defaultValue: 7, required: true }, 'From 1 to 365.'));
  if (created) await showSecret('Invite code', 'A new member runs “hush ui” and pastes it.', created.code);
}

async function addModerator() {
  const added = await openFormDialog('Add moderator', {
    submitLabel: 'Add',
    onSubmit: (values) => applyChange('addModerator', { name: values.getText('name'), member: values.getText('member'), senior: values.has('senior') }),
  },
  renderField('Name', { name: 'name', required: true, autofocus: true }, 'Letters, digits, dots, underscores and hyphens. It appears in the audit log.'),
  renderField('Own member ID', { name: 'member' }, 'Enter it if they are a member. It hides the cases about them.'),
  renderCheckbox('Senior moderator', { name: 'senior' }, 'Can close escalated cases.'));
  if (added) await showSecret('Moderator credential', 'The moderator saves it in a file, and runs “hush mod ui --credential FILE”.', added.credential);
}
