// Saving a backup, from the settings or just after joining.

import { downloadFile, openFormDialog, renderButton } from '../shared/controls.js';
import { renderIcon } from '../shared/icons.js';
import { focusElement, renderPage, showToast } from '../shared/page.js';
import { postRequest } from '../shared/rpc.js';
import { h } from '../shared/vendor/preact.js';
import { readNewPassphrase, renderNewPassphraseFields } from './fields.js';
import { listDisclosures } from './settings.js';
import { state } from './state.js';
import { savePreferences } from './store.js';
import { strings } from './strings/index.js';

/** @param {string} passphrase */
async function createBackup(passphrase) {
  return (await postRequest('createBackup', JSON.stringify({ passphrase }))).blob();
}

/** @param {Blob} backup */
export function downloadBackup(backup) {
  downloadFile(`hush-${new Date().toISOString().slice(0, 10)}.backup`, backup);
}

/**
 * A page cannot see whether the browser has saved a download. So only the member's answer ends the reminder.
 * @param {Blob} backup
 * @returns {Promise<boolean>} Whether the member has confirmed that the file exists.
 */
async function saveBackup(backup) {
  downloadBackup(backup);
  if (!state.session?.preferences.needs_backup) return false;
  return Boolean(await openFormDialog(strings.checkBackupTitle,
    { submitLabel: strings.haveBackup, onSubmit: () => savePreferences({ needs_backup: false }).then(() => true) },
    h('p', {}, strings.checkBackupHint),
    h('div', {}, renderButton(strings.downloadAgain, () => downloadBackup(backup), { class: 'link-button' }))));
}

export async function openBackupDialog() {
  const backup = await openFormDialog(strings.saveBackup,
    { submitLabel: strings.save, onSubmit: (values) => createBackup(readNewPassphrase(values)) }, renderNewPassphraseFields());
  if (backup) await saveBackup(backup);
}

/** @param {string} passphrase The one that the member has just chosen. */
export function renderFirstBackup(passphrase) {
  const finishStep = () => {
    state.newPassphrase = '';
    renderPage();
    focusElement('main h1');
  };
  const saveFirstBackup = async () => {
    if (!(await saveBackup(await createBackup(passphrase)))) return;
    finishStep();
    showToast(strings.firstBackupSaved);
  };
  return [
    h('span', { class: 'avatar large color-0' }, renderIcon('shield')),
    h('h1', { tabIndex: -1 }, strings.firstBackupTitle),
    h('p', {}, strings.firstBackupHint),
    renderButton(strings.saveBackup, saveFirstBackup, { class: 'button primary slow' }),
    renderButton(strings.later, finishStep, { class: 'link-button' }),
    h('div', { class: 'stack compact dialog-section' }, listDisclosures().map((text) => h('small', {}, text))),
  ];
}
