// The suspended members, who stay listed after their cases are erased.

import { formatTime } from '../shared/locale.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { isSenior, renderActionButton, renderSuspendByIdButton } from './actions.js';
import { callMethod } from './api.js';
import { renderAdmittingInvite } from './invites.js';
import { formatSuspensionEnd, renderMemberLink } from './labels.js';
import { Pager, renderFilters, renderTable } from './pager.js';
import { state } from './store.js';
/** @import { View } from './store.js' */

const members = new Pager('suspended', () => ({ member_prefix: state.route.query }),
  (filter, page) => callMethod('listSuspended', { ...filter, page }), (response) => response.members);

/** @type {View} */
export const suspendedView = {
  title: 'Suspended',
  icon: 'alert',
  pollData: () => members.loadPage(),
  renderControls: renderSuspendByIdButton,
  renderContent: () => [
    renderFilters('Member ID'),
    renderTable('Suspended members', ['Member', 'Since', 'Ends', 'Note', 'Admitted by', 'Action'],
      members.items?.map(({ member, standing, suspension, invite, senior_ruling }) => [
      member,
      renderMemberLink(member),
      [formatTime(Number(standing?.changed_unix_ms)), h('small', {}, suspension?.moderator)],
      formatSuspensionEnd(standing),
      renderText(suspension?.note ?? ''),
      renderAdmittingInvite(invite),
      senior_ruling && !isSenior() ? h('small', {}, 'Senior moderators only')
        : renderActionButton('reinstate', () => members.items?.find((row) => row.member === member)),
    ])),
    members.renderControls(),
  ],
};
