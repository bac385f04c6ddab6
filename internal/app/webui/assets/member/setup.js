// The screens before the chats: install, join, restore, unlock, the first backup and the end of a move.

import { renderBanner, renderBrand, renderButton, renderField, renderForm } from '../shared/controls.js';
import { describeError, focusElement, renderPage, showToast } from '../shared/page.js';
import { platform, requestPersistentStorage } from '../shared/platform.js';
import { CallError, isClientInPage, postRequest } from '../shared/rpc.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod, nameAttributes } from './api.js';
import { renderFirstBackup } from './backup.js';
import { loadSession } from './events.js';
import { passphraseAttributes, readNewPassphrase, renderLanguageSelect, renderNewPassphraseFields } from './fields.js';
import { needsInstallGuide, renderInstallButton, renderInstallGuide } from './install.js';
import { renderEraseButton, renderMoved } from './move.js';
import { getOpenedLink, takeOpenedLink } from './opened_link.js';
import { renderCodeField } from './scanner.js';
import { state } from './state.js';
import { openConversation } from './store.js';
import { strings } from './strings/index.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { Session } from './api.js' */

let isRestoring = false;

function toggleRestoring() {
  isRestoring = !isRestoring;
  renderPage();
  focusElement('main h1');
}

const steps = {
  install: renderInstallGuide, join: renderJoin, restore: renderRestore, unlock: renderUnlock,
  backup: () => renderFirstBackup(state.newPassphrase), moved: () => renderMoved(toggleRestoring, restoreBackup),
};

/** @param {Session} session */
function getStep({ phase }) {
  if (phase === 'open') return 'backup';
  if (phase === 'locked' || phase === 'screen_locked') return 'unlock';
  if (phase === 'moved' && !isRestoring) return 'moved';
  if (needsInstallGuide()) return 'install';
  return isRestoring ? 'restore' : 'join';
}

/** @param {Session} session */
export function renderSetup(session) {
  const step = getStep(session);
  return h('main', { class: 'setup stack' },
    renderBrand('Hush'),
    h('p', { class: 'tagline' }, strings.tagline),
    // The submit event of each form bubbles up to here, within the click that Firefox needs for its prompt.
    h('div', { key: step, class: 'card stack', onSubmit: requestPersistentStorage }, steps[step](session)),
    step === 'join' && renderInstallButton(),
    renderLanguageSelect());
}

/**
 * @param {string} invite_code It may be a join link.
 * @param {string} name
 * @param {string} passphrase
 */
async function joinNetwork(invite_code, name, passphrase) {
  const link = await callMethod('join', { invite_code, name, passphrase });
  if (invite_code === getOpenedLink()) takeOpenedLink();
  if (link || isClientInPage) state.newPassphrase = passphrase;
  await loadSession();
  // The join has queued the request unless that was refused. The repetition gets the cause, and must not keep the member on this form.
  const group = link && (state.overview.conversations[0] ??
    await callMethod('sendRequest', { link, name: '', text: '' }).catch((/** @type {CallError} */ error) => error));
  if (group instanceof CallError) showToast(describeError(group), 'toast danger');
  else if (group) await openConversation(group.id);
}

function renderJoin() {
  const invitation = /hush-invite-/i.test(getOpenedLink()) ? getOpenedLink() : '';
  /** @param {FormValues} values */
  const onSubmit = (values) => joinNetwork(invitation || values.getText('invite'), values.getText('name'), readNewPassphrase(values));
  const discardInvitation = () => {
    takeOpenedLink();
    renderPage();
  };
  const mayBeEvicted = isClientInPage && !invitation; // The form fills a phone's screen.
  const restoreOffer = [
    isClientInPage && h('small', { class: 'tagline' }, strings.evictionHint),
    renderButton(strings.restoreTitle, toggleRestoring, { class: 'link-button' }),
  ];
  return [
    h('h1', { tabIndex: -1 }, invitation ? strings.invitedTitle : strings.joinTitle),
    mayBeEvicted && restoreOffer,
    renderForm({ submitLabel: strings.join, subjectKey: invitation, onSubmit },
      invitation
        ? renderBanner('success', strings.invitedHint)
        : renderCodeField(strings.inviteCode, { name: 'invite', placeholder: 'hush-invite-…' }, strings.inviteCodeHint),
      renderField(strings.yourName, { ...nameAttributes, required: true }, strings.yourNameHint),
      renderNewPassphraseFields(),
      // A page cannot tell a private window from another whose storage is not yet persistent.
      isClientInPage && !platform.isStoragePersistent && h('small', {}, strings.privateWindowHint)),
    invitation && renderButton(strings.useOtherCode, discardInvitation, { class: 'link-button' }),
    !mayBeEvicted && restoreOffer,
  ];
}

/**
 * @param {string} passphrase
 * @param {Blob} backup
 */
async function restoreBackup(passphrase, backup) {
  await postRequest('restore', new Blob([JSON.stringify({ passphrase }), backup]));
  isRestoring = false;
  await loadSession();
}

/** @param {Session} session */
function renderRestore({ phase }) {
  /** @param {FormValues} values */
  const onSubmit = (values) => restoreBackup(values.getText('passphrase'), values.getFile('backup'));
  return [
    h('h1', { tabIndex: -1 }, strings.restoreTitle),
    h('p', {}, strings.restoreHint),
    renderForm({ submitLabel: strings.restore, onSubmit },
      renderField(strings.backupFile, { name: 'backup', type: 'file', required: true }),
      renderField(strings.backupPassphrase, passphraseAttributes, strings.backupPassphraseHint)),
    renderButton(phase === 'moved' ? strings.back : strings.joinTitle, toggleRestoring, { class: 'link-button' }),
  ];
}

/** @param {HTMLInputElement | null} input The attribute autofocus works only once in a document, and the screen can lock again. */
function focusInput(input) {
  input?.focus();
}

/** @param {Session} session */
function renderUnlock(session) {
  /** @param {FormValues} values */
  const onSubmit = (values) => callMethod('unlock', { passphrase: values.getText('passphrase') }).then(loadSession, (error) => {
    if (!(error instanceof CallError) || !['no_profile', 'damaged_profile'].includes(error.code)) throw error;
    session.phase = 'new'; // The store is damaged, or an older program left it empty.
    isRestoring = error.code === 'damaged_profile';
    showToast(isRestoring ? strings.errors.damaged_profile : strings.joinUnfinished);
  });
  return [
    h('h1', { tabIndex: -1 }, strings.unlockTitle),
    renderForm({ submitLabel: strings.unlock, onSubmit }, renderField(strings.passphrase, { ...passphraseAttributes, ref: focusInput })),
    h('details', {}, h('summary', {}, strings.forgotPassphrase), h('div', { class: 'stack compact' }, isClientInPage
      ? [h('p', {}, strings.forgotPassphraseAppHint), renderEraseButton(strings.eraseProfile, strings.eraseProfileHint)]
      : [h('p', {}, strings.forgotPassphraseHint), h('code', {}, session.home)])),
  ];
}
