// The audit log.

import { html } from '../shared/dom.js';
import { formatTime } from '../shared/locale.js';
import { renderFingerprint, renderText } from '../shared/text.js';
import { callMethod } from './api.js';
import { formatAction } from './labels.js';
import { Pager, renderTable } from './pager.js';
/** @import { View } from './store.js' */

const log = new Pager((page) => callMethod('listAudit', page));

/** @type {View} */
export const auditView = {
  title: 'Audit log',
  icon: 'list',
  isPolled: true,
  loadData: () => log.loadPage(),
  renderContent: () => [
    renderTable('Audit entries', ['Time', 'Moderator', 'Action', 'Target', 'Member', 'Note'], log.response?.entries.map((entry) => [
      entry.sequence, formatTime(Number(entry.unix_ms)), entry.moderator, formatAction(entry.action),
      html.code({}, entry.target), renderFingerprint(entry.member), renderText(entry.note),
    ])),
    log.renderControls(),
  ],
};
