// The audit log.

import { formatTime } from '../shared/locale.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { formatAction, formatTerms, renderCaseLink, renderMemberLink } from './labels.js';
import { Pager, renderTable } from './pager.js';
/** @import { View } from './store.js' */

const log = new Pager('audit', () => ({}), (_, page) => callMethod('listAudit', page), (response) => response.entries);
const caseActions = ['dismiss', 'warn', 'suspend', 'escalate', 'verify_report'];

/** @type {View} */
export const auditView = {
  title: 'Audit log',
  icon: 'list',
  pollData: () => log.loadPage(),
  renderContent: () => [
    renderTable('Audit entries', ['Time', 'Moderator', 'Action', 'Target', 'Member', 'Note'], log.items?.map((entry) => [
      entry.sequence, formatTime(Number(entry.unix_ms)), entry.moderator,
      [formatAction(entry.action), h('small', {}, formatTerms(entry))],
      entry.target && (caseActions.includes(entry.action) ? renderCaseLink(entry.target) : h('code', {}, entry.target)),
      entry.member && renderMemberLink(entry.member), renderText(entry.note || entry.appeal_answer),
    ])),
    log.renderControls(),
  ],
};
