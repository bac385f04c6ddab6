// The state of the connection, the progress of a catch-up, and the client's notices.

import { confirmAction, renderBanner, renderButton } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { formatTime, sharedStrings } from '../shared/locale.js';
import { openDialog, renderPage } from '../shared/page.js';
import { platform } from '../shared/platform.js';
import { isClientInPage } from '../shared/rpc.js';
import { isolateText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { openAppealDialog, renderReinstatement } from './appeal.js';
import { openBackupDialog } from './backup.js';
import { renderOtherUnsentTexts } from './conversation.js';
import { renderUpdateButton } from './install.js';
import { getConversationName } from './names.js';
import { renderRestoreBanner } from './recovery.js';
import { findConversation, state } from './state.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
import { phoneWidthQuery } from './touch.js';
import { dismissLostSends, getLostSendCount } from './unsaved_sends.js';
/** @import { TransportCode } from '../shared/transport.js' */
/** @import { Notice, Sanction, Status } from './api.js' */

export function renderBanners() {
  return h('div', { class: 'banners', role: 'status', 'aria-atomic': 'false' },
    state.disconnection ? renderDisconnection(state.disconnection)
      : state.status && [renderUnsent(state.status), renderStatusBanner(state.status), renderReinstatement()],
    state.isLoaded && renderLostSends(),
    Boolean(state.disconnection) && renderOtherUnsentTexts(),
    phoneWidthQuery.matches && state.view !== 'home' ? renderNoticeSummary() : renderNotices(),
    state.isLoaded && state.view === 'home' && renderReminders());
}

/** @param {TransportCode} code */
function renderDisconnection(code) {
  const reloadButton = isClientInPage && renderButton(strings.reload, () => location.reload(), { class: 'button small' });
  // A newer release may be the repair for a client that cannot start.
  return renderBanner('danger', sharedStrings[code], [reloadButton, code === 'stopped' && renderUpdateButton()]);
}

/** @param {Status} status The web app sends nothing once the member leaves it. */
function renderUnsent({ unsent_text_count }) {
  return isClientInPage && state.isOutboxDelayed &&
    renderBanner('neutral', unsent_text_count ? strings.unsentTexts(unsent_text_count) : strings.unsentOthers);
}

function renderLostSends() {
  const count = getLostSendCount();
  const dismissBanner = () => {
    dismissLostSends();
    renderPage();
  };
  return count > 0 && renderBanner('warning', strings.lostSends(count), renderButton(strings.dismiss, dismissBanner, { class: 'button small' }));
}

function renderNotices() {
  return [state.overview.notices.map(renderNotice), renderRestoreBanner()];
}

/** On a phone, the notices would cover the open view, so one line stands for them. */
function renderNoticeSummary() {
  const { profile, notices } = state.overview;
  const restoreText = profile.is_moved ? strings.moveArrived : strings.linksPaused;
  const newest = notices.at(-1), count = notices.length + (profile.restored_from ? 1 : 0);
  const openNotices = () => openDialog(strings.noticesTitle, () =>
    (state.overview.notices.length > 0 || state.overview.profile.restored_from ? renderNotices() : h('p', {}, strings.noNotices)));
  return count > 0 && renderButton([
    renderIcon('alert'), h('span', { class: 'grow truncate' }, newest ? describeNotice(newest) : restoreText),
    h('strong', {}, strings.showNotices(count)),
  ], openNotices, { class: 'banner warning' });
}

function renderReminders() {
  return [
    state.session?.preferences.needs_backup &&
      renderBanner('neutral', strings.backupReminder, renderButton(strings.saveNow, openBackupDialog, { class: 'button small' })),
    platform.isUpdateReady && renderBanner('success', strings.updateReady, renderUpdateButton()),
  ];
}

/** @param {Status} status */
function renderStatusBanner(status) {
  if (status.state === 'suspended') return renderSuspension(status.suspension);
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

/** @param {Sanction | undefined} suspension */
function renderSuspension(suspension) {
  const end = suspension?.ends_at && strings.suspensionEnds(formatTime(suspension.ends_at));
  return renderBanner('danger', [strings.suspendedBanner, end, formatSanction(suspension)].filter(Boolean).join(' '),
    renderButton(strings.appeal, openAppealDialog, { class: 'button small slow' }));
}

/** @param {Notice} notice */
function describeSubject({ conversation_id, time }) {
  return conversation_id ? isolateText(getConversationName(findConversation(conversation_id))) : formatTime(time);
}

/** @param {Notice} notice */
function describeNotice(notice) {
  return strings.notices[notice.kind](describeSubject(notice)) + (notice.kind === 'warning' ? ` ${formatSanction(notice.warning)}` : '');
}

/** @param {Notice} notice */
function renderNotice(notice) {
  const { id, kind, conversation_id = '' } = notice;
  const postAnyway = () => confirmAction(strings.postAnyway, strings.postAnywayHint,
    () => applyChange('confirmGroupVersion', { conversation_id }), h('p', {}, describeSubject(notice)));
  return h('div', { key: id }, renderBanner('warning', describeNotice(notice), [
    kind === 'group_unconfirmed' && renderButton(strings.postAnyway, postAnyway, { class: 'button small' }),
    renderButton(strings.dismiss, () => applyChange('dismissNotice', { id }), { class: 'button small' }),
  ]));
}

/** @param {Sanction} sanction */
function formatSanction({ reason, contact } = {}) {
  return `${strings.sanctionReasons[reason ?? 'general']} ${contact ? strings.askContact(isolateText(contact)) : strings.askInviter}`;
}
