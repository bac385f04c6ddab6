// Invite codes: their list, and the invite that admitted a member.

import { openFormDialog, renderBadge, renderButton, renderDefinitions, renderField } from '../shared/controls.js';
import { formatTime } from '../shared/locale.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { showSecret } from './access.js';
import { callMethod } from './api.js';
import { createFlyer } from './flyer.js';
import { formatCount, secondsPerDay } from './labels.js';
import { Pager, renderFilters, renderTable } from './pager.js';
import { applyChange, getCurrentTime, isInviter, state } from './store.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { Invite } from './api.js' */
/** @import { View } from './store.js' */

const invites = new Pager('invites', () => ({ query: state.route.query, active: state.route.filterName === 'Active' }),
  (filter, page) => callMethod('listInvites', { ...filter, ...page }), (response) => response.invites);

/** @type {View} */
export const invitesView = {
  title: 'Invites',
  icon: 'link',
  isAllowed: () => true,
  pollData: () => invites.loadPage(),
  renderControls: () => [
    h('small', {}, isInviter() ? `You can invite ${state.summary?.remaining_quota} more`
      : formatCount(state.summary?.member_count ?? 0, 'member')),
    renderButton('New invite', createInvite, { class: 'button primary' }),
  ],
  renderContent: () => [
    renderFilters('Label, creator or invite ID', ['All', 'Active']),
    renderTable('Invite codes', ['Invite', 'State', 'Used', 'Created', 'Expires', 'Action'], invites.items?.map((invite) => [
      invite.id,
      renderInviteName(invite),
      renderInviteState(invite),
      formatUses(invite),
      [formatTime(Number(invite.created_unix_ms)), h('small', {}, invite.creator)],
      formatTime(Number(invite.expires_unix_ms)),
      h('span', { class: 'row' }, renderLimitButton(invite, 'Limit'), renderRevokeButton(invite, 'Revoke')),
    ])),
    invites.renderControls(),
  ],
};

/** @param {Invite} invite */
function getInviteState({ revoked, expires_unix_ms, use_count, use_limit }) {
  if (revoked) return 'Revoked';
  if (Number(use_count) >= Number(use_limit)) return 'Used up';
  return Number(expires_unix_ms) <= getCurrentTime() ? 'Expired' : 'Active';
}

/** @param {Invite} invite */
export function isInviteActive(invite) {
  return getInviteState(invite) === 'Active';
}

/** @param {Invite} invite */
export function formatUses({ use_count, use_limit, daily_limit }) {
  return `${use_count} of ${use_limit}${daily_limit > 0 ? ` (${daily_limit} a day)` : ''}`;
}

/** @param {Invite} invite */
export function renderInviteName({ label, id }) {
  return [renderText(label), h('small', {}, h('code', {}, id))];
}

/** @param {Invite} invite */
function renderInviteState(invite) {
  return renderBadge(getInviteState(invite), isInviteActive(invite) ? 'success' : 'neutral');
}

/** @param {Invite | null} invite */
export function renderAdmittingInvite(invite) {
  if (!invite) return h('small', {}, 'Not on record');
  return [renderInviteName(invite), h('span', { class: 'row wrap' }, renderInviteState(invite), `${formatUses(invite)} used`,
    renderLimitButton(invite, 'Limit invite'), renderRevokeButton(invite, 'Revoke invite'))];
}

/**
 * @param {Invite} invite
 * @param {string} label
 */
function renderLimitButton(invite, label) {
  /** @param {FormValues} values */
  const onSubmit = (values) => applyChange('limitInvite',
    { id: invite.id, daily_limit: Number(values.getText('daily')), use_limit: Number(values.getText('uses')) });
  const openLimitDialog = () => void openFormDialog('Limit invite', { submitLabel: 'Save', onSubmit },
    h('p', {}, 'The code keeps working, so neighbors can still join, while someone who abuses it gets few new member IDs.'),
    renderDefinitions([['Invite', renderInviteName(invite)], ['Used', formatUses(invite)]]),
    renderField('People a day', { name: 'daily', type: 'number', min: 0, max: 1_000_000, defaultValue: invite.daily_limit || 3,
      required: true },
      '0 removes this limit.'),
    renderField('People in all', { name: 'uses', type: 'number', min: 1, max: 1_000_000, defaultValue: invite.use_limit, required: true },
      'Raise it to replace the uses that were abused.'));
  const canLimit = !isInviter() && !invite.revoked && Number(invite.expires_unix_ms) > getCurrentTime() && Number(invite.use_limit) > 1;
  return canLimit && renderButton(label, openLimitDialog, { class: 'button small' });
}

/**
 * @param {Invite} invite
 * @param {string} label
 */
function renderRevokeButton(invite, label) {
  const onSubmit = () => applyChange('revokeInvite', { id: invite.id });
  const confirmRevocation = () => void openFormDialog('Revoke invite', { submitLabel: 'Revoke', isDestructive: true, onSubmit },
    renderDefinitions([
      ['Invite', renderInviteName(invite)],
      ['Created', `${formatTime(Number(invite.created_unix_ms))} by ${invite.creator}`],
      ['Used', formatUses(invite)],
    ]),
    h('p', {}, 'The code stops working. Members who have joined stay.'));
  return isInviteActive(invite) && renderButton(label, confirmRevocation, { class: 'button small danger' });
}

async function createInvite() {
  const maxDayCount = isInviter() ? 30 : 365;
  const created = await openFormDialog('New invite', {
    submitLabel: 'Create',
    onSubmit: (values) => applyChange('createInvite', {
      label: values.getText('label'), use_limit: Number(values.getText('uses')),
      lifetime_seconds: Number(values.getText('days')) * secondsPerDay,
    }),
  },
  renderField('Label (optional)', { name: 'label', autofocus: true }, 'Members never see it.'),
  renderField('Number of people', { name: 'uses', type: 'number', min: 1, max: 1_000_000, defaultValue: 1, required: true }),
  renderField('Days until it expires', { name: 'days', type: 'number', min: 1, max: maxDayCount, defaultValue: 7, required: true },
    `From 1 to ${maxDayCount}.`));
  if (created) await showSecret('Invite code', 'A new member runs “hush ui” and pastes it.', created.code,
    renderButton('Make a flyer', () => createFlyer(created.code, created.invite)));
}
