// The profile, the preferences, the backup, and the only two controls that change the slot schedule.

import { renderButton, renderSelect, renderSwitch } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { formatDuration } from '../shared/locale.js';
import { showToast } from '../shared/page.js';
import { platform } from '../shared/platform.js';
import { isClientInPage } from '../shared/rpc.js';
import { renderFingerprint, renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { openAppealDialog } from './appeal.js';
import { openBackupDialog } from './backup.js';
import { renderBlockButton } from './blocking.js';
import { saveDrafts } from './drafts.js';
import { areNotificationsEnabled, supportsNotifications } from './events.js';
import { renderLanguageSelect, renderNameForm } from './fields.js';
import { renderInstallButton, renderUpdateButton } from './install.js';
import { renderPane } from './layout.js';
import { openMoveDialog } from './move.js';
import { getConversationName } from './names.js';
import { openPassphraseDialog } from './recovery.js';
import { state } from './state.js';
import { applyChange, savePreferences } from './store.js';
import { strings } from './strings/index.js';
/** @import { Content } from '../shared/vendor/preact.js' */

const lockOptionsSeconds = [0, 60, 300, 900, 3600];

/** Returns what a member must know before relying on Hush. */
export function listDisclosures() {
  return [isClientInPage ? strings.noAlertsInApp : strings.noAlerts, strings.entryLearns];
}

export function renderSettings() {
  const { overview: { profile, blocked }, status, session } = state;
  return renderPane(strings.settings, null,
    renderSection(strings.profile,
      renderNameForm(strings.yourName, { defaultValue: profile.name, required: true }, (name) => applyChange('setDisplayName', { name })),
      h('div', {}, h('h3', {}, strings.memberId), renderFingerprint(profile.member), h('small', {}, strings.memberIdHint)),
      h('div', {}, renderButton(strings.readAppealAnswer, openAppealDialog, { class: 'link-button slow' }))),
    renderSection(strings.preferences,
      h('div', { class: 'columns' },
        renderLanguageSelect(),
        renderSelect(strings.theme, session?.preferences.theme || 'system', Object.entries(strings.themes),
          (theme) => savePreferences({ theme }))),
      supportsNotifications() &&
        renderSwitch(strings.notifications, areNotificationsEnabled(), setNotifications, strings.notificationsHint)),
    renderSection(strings.privacy,
      listDisclosures().map((text) => h('p', {}, text)),
      renderSelect(strings.screenLock, String(session?.preferences.lock_seconds ?? 0),
        lockOptionsSeconds.map((seconds) => [String(seconds), seconds ? formatDuration(seconds) : strings.never]),
        (value) => savePreferences({ lock_seconds: Number(value) })),
      h('small', {}, strings.screenLockHint),
      h('div', {}, renderButton([renderIcon('lock'), strings.lockNow], () => saveDrafts().then(() => callMethod('lockScreen', {}))))),
    renderSection(strings.backup, h('p', {}, strings.backupHint),
      h('div', { class: 'row wrap' },
        renderButton(strings.saveBackup, openBackupDialog), renderButton(strings.changePassphrase, openPassphraseDialog),
        renderButton(strings.moveProfile, openMoveDialog))),
    renderSection(strings.speedAndData,
      h('p', {}, strings.coverTrafficHint),
      renderSelect(strings.dataUsage, status?.data_usage ?? 'normal', Object.entries(strings.dataUsages),
        (data_usage) => callMethod('setDataUsage', { data_usage })),
      h('small', {}, strings.dataUsageHint),
      h('div', {}, renderButton(status?.is_boosted ? strings.boosted : strings.boost, () => callMethod('boost', {}),
        { disabled: status?.is_boosted || status?.is_budget_spent })),
      h('small', {}, status?.is_budget_spent ? strings.boostSpentHint : strings.boostHint)),
    isClientInPage && renderSection(strings.thisApp,
      h('p', {}, platform.isStoragePersistent ? strings.storagePersistent : strings.storageEvictable),
      h('div', { class: 'row wrap' }, renderInstallButton(), renderUpdateButton())),
    renderSection(strings.blockedMembers,
      blocked.length ? h('ul', { class: 'stack compact' }, blocked.map(renderBlockedMember)) : h('small', {}, strings.nobodyBlocked)));
}

/**
 * @param {string} title
 * @param {Content[]} content
 */
function renderSection(title, ...content) {
  return h('section', { class: 'card stack' }, h('h2', {}, title), content);
}

/** @param {string} member */
function renderBlockedMember(member) {
  const contact = state.overview.conversations.find((conversation) => conversation.member === member);
  return h('li', { key: member, class: 'row' },
    h('div', { class: 'grow' }, contact && h('strong', { class: 'truncate' }, renderText(getConversationName(contact))),
      renderFingerprint(member)),
    renderBlockButton(member, 'button small'));
}

/** @param {boolean} isEnabled */
async function setNotifications(isEnabled) {
  if (isEnabled && (await Notification.requestPermission()) !== 'granted') showToast(strings.notificationsDenied);
  await savePreferences({ is_muted: !isEnabled });
}
