// Moving the profile to another device, and erasing it from this one.

import { confirmAction, openFormDialog, renderBanner, renderButton, renderField } from '../shared/controls.js';
import { isClientInPage, postRequest } from '../shared/rpc.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { downloadBackup } from './backup.js';
import { saveDrafts } from './drafts.js';
import { loadSession } from './events.js';
import { passphraseAttributes } from './fields.js';
import { hasUnsentWork, state } from './state.js';
import { strings } from './strings/index.js';

/** Only a reload frees the worker's memory, which has held the keys. */
async function leaveProfile() {
  Object.assign(state, { drafts: {}, status: null });
  if (isClientInPage) location.reload();
  else await loadSession();
}

export async function openMoveDialog() {
  await openFormDialog(strings.moveProfile, {
    submitLabel: strings.startMove,
    onSubmit: (values) => saveDrafts().then(() => callMethod('moveProfile', { passphrase: values.getText('passphrase') }))
      .then(leaveProfile),
  },
  h('p', {}, strings.moveHint),
  () => hasUnsentWork() && renderBanner('warning', strings.moveUnsent),
  renderField(strings.passphrase, passphraseAttributes));
}

async function readMovedBackup() {
  return (await postRequest('readMovedBackup', '')).blob();
}

/**
 * @param {string} label
 * @param {string} consequence
 */
export function renderEraseButton(label, consequence) {
  const phase = state.session?.phase;
  const eraseProfile = () => callMethod('eraseProfile', { phase }).then(leaveProfile);
  return renderButton(label, () => confirmAction(label, consequence, eraseProfile), { class: 'button danger' });
}

/**
 * @param {() => void} startRestore
 * @param {(passphrase: string, backup: Blob) => Promise<unknown>} restoreBackup
 */
export function renderMoved(startRestore, restoreBackup) {
  const cancelMove = () => openFormDialog(strings.cancelMove, {
    submitLabel: strings.restore, onSubmit: async (values) => restoreBackup(values.getText('passphrase'), await readMovedBackup()),
  }, h('p', {}, strings.cancelMoveHint), renderField(strings.passphrase, passphraseAttributes));
  return [
    h('h1', { tabIndex: -1 }, strings.movedTitle),
    h('ol', { class: 'steps' },
      h('li', {}, renderButton(strings.saveMovedFile, () => readMovedBackup().then(downloadBackup), { class: 'button primary' })),
      h('li', {}, h('span', {}, strings.movedSendStep)),
      h('li', {}, h('span', {}, strings.movedRestoreStep)),
      h('li', {}, renderEraseButton(strings.eraseMoved, strings.eraseMovedHint))),
    renderButton(strings.moveBack, startRestore, { class: 'link-button' }),
    renderButton(strings.cancelMove, cancelMove, { class: 'link-button' }),
  ];
}
