// The state of the connection, the progress of a catch-up, and the client's notices.

import { confirmAction, renderBanner, renderButton } from '../shared/controls.js';
import { formatTime, sharedStrings } from '../shared/locale.js';
import { isolateText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { openBackupDialog } from './backup.js';
import { renderOtherUnsentTexts } from './conversation.js';
import { getConversationName } from './names.js';
import { renderRestoreBanner } from './recovery.js';
import { findConversation, state } from './state.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
/** @import { Notice, Sanction, Status } from './api.js' */

export function renderBanners() {
  return h('div', { class: 'banners', role: 'status', 'aria-atomic': 'false' },
    state.disconnection ? renderBanner('danger', sharedStrings[state.disconnection]) : state.status && renderStatusBanner(state.status),
    Boolean(state.disconnection) && renderOtherUnsentTexts(),
    state.overview.notices.map(renderNotice), renderRestoreBanner(),
    state.isLoaded && state.view === 'home' && state.session?.preferences.needs_backup &&
      renderBanner('neutral', strings.backupReminder, renderButton(strings.saveNow, openBackupDialog, { class: 'button small' })));
}

/** @param {Status} status */
function renderStatusBanner(status) {
  if (status.state === 'suspended') return renderBanner('danger', `${strings.suspendedBanner} ${formatSanction(status.suspension)}`);
  if (status.state === 'offline') return renderBanner('warning', strings.offlineBanner);
  if (status.is_stalled) return renderBanner('warning', strings.stalledBanner);
  if (status.is_storage_full) return renderBanner('warning', strings.storageFullBanner);
  if (status.is_catching_up) {
    const max = status.completed_read_count + status.pending_read_count;
    const range = max && !status.pending_index_rounds ? { key: 'determinate', max, value: status.completed_read_count } : {};
    return renderBanner('success', strings.catchingUp, h('progress', { 'aria-label': strings.catchingUp, ...range }));
  }
  return status.is_overloaded && renderBanner('warning', strings.overloadedBanner);
}

/** @param {Notice} notice */
function renderNotice({ id, kind, time, conversation_id, warning }) {
  const subject = conversation_id ? isolateText(getConversationName(findConversation(conversation_id))) : formatTime(time);
  const explanation = kind === 'warning' ? ` ${formatSanction(warning)}` : '';
  const postAnyway = () => confirmAction(strings.postAnyway, strings.postAnywayHint,
    () => applyChange('confirmGroupVersion', { conversation_id: conversation_id ?? '' }), h('p', {}, subject));
  return renderBanner('warning', strings.notices[kind](subject) + explanation, [
    kind === 'group_unconfirmed' && renderButton(strings.postAnyway, postAnyway, { class: 'button small' }),
    renderButton(strings.dismiss, () => applyChange('dismissNotice', { id }), { class: 'button small' }),
  ]);
}

/** @param {Sanction} sanction */
function formatSanction({ reason, contact } = {}) {
  return `${strings.sanctionReasons[reason ?? 'general']} ${contact ? strings.askContact(isolateText(contact)) : strings.askInviter}`;
}
