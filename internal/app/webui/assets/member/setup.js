// The screens before the chats: install, join, restore, unlock and the first backup.

import { renderBanner, renderBrand, renderButton, renderField, renderForm } from '../shared/controls.js';
import { describeError, focusElement, renderPage, showToast } from '../shared/page.js';
import { CallError, isClientInPage, postRequest } from '../shared/rpc.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod, nameAttributes } from './api.js';
import { renderFirstBackup } from './backup.js';
import { loadSession } from './events.js';
import { readNewPassphrase, renderLanguageSelect, renderNewPassphraseFields } from './fields.js';
import { needsInstallGuide, renderInstallButton, renderInstallGuide } from './install.js';
import { getOpenedLink, takeOpenedLink } from './opened_link.js';
import { renderCodeField } from './scanner.js';
import { state } from './state.js';
import { openConversation, savePreferences } from './store.js';
import { strings } from './strings/index.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { Session } from './api.js' */

const passphraseAttributes = { name: 'passphrase', type: 'password', required: true, autocomplete: 'current-password' };

let isRestoring = false;

function toggleRestoring() {
  isRestoring = !isRestoring;
  renderPage();
  focusElement('main h1');
}

const steps = {
  install: renderInstallGuide, join: renderJoin, restore: renderRestore, unlock: renderUnlock, backup: () => renderFirstBackup(state.newPassphrase),
};

/** @param {Session} session */
function getStep({ phase }) {
  if (phase === 'open') return 'backup';
  if (phase === 'locked') return 'unlock';
  if (needsInstallGuide()) return 'install';
  return isRestoring ? 'restore' : 'join';
}

/** @param {Session} session */
export function renderSetup(session) {
  const step = getStep(session);
  return h('main', { class: 'setup stack' },
    renderBrand('Hush'),
    h('p', { class: 'tagline' }, strings.tagline),
    h('div', { key: step, class: 'card stack' }, steps[step](session)),
    renderInstallButton(),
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
  // The profile exists, so a refused request must not keep the member on this form.
  const group = link && await callMethod('sendRequest', { link, name: '', text: '' }).catch((/** @type {CallError} */ error) => error);
  if (link || isClientInPage) {
    state.newPassphrase = passphrase;
    await savePreferences({ needs_backup: true });
  }
  await loadSession();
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
  return [
    h('h1', { tabIndex: -1 }, invitation ? strings.invitedTitle : strings.joinTitle),
    renderForm({ submitLabel: strings.join, onSubmit },
      invitation
        ? renderBanner('success', strings.invitedHint)
        : renderCodeField(strings.inviteCode, { name: 'invite', placeholder: 'hush-invite-…' }, strings.inviteCodeHint),
      renderField(strings.yourName, { ...nameAttributes, required: true }, strings.yourNameHint),
      renderNewPassphraseFields()),
    invitation && renderButton(strings.useOtherCode, discardInvitation, { class: 'link-button' }),
    isClientInPage && h('small', { class: 'tagline' }, strings.evictionHint),
    renderButton(strings.restoreTitle, toggleRestoring, { class: 'link-button' }),
  ];
}

function renderRestore() {
  /** @param {FormValues} values */
  const onSubmit = (values) => postRequest('restore', new Blob([
    JSON.stringify({ passphrase: values.getText('passphrase') }), values.getFile('backup'),
  ])).then(loadSession);
  return [
    h('h1', { tabIndex: -1 }, strings.restoreTitle),
    h('p', {}, strings.restoreHint),
    renderForm({ submitLabel: strings.restore, onSubmit },
      renderField(strings.backupFile, { name: 'backup', type: 'file', required: true }),
      renderField(strings.backupPassphrase, passphraseAttributes, strings.backupPassphraseHint)),
    renderButton(strings.joinTitle, toggleRestoring, { class: 'link-button' }),
  ];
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
    renderForm({ submitLabel: strings.unlock, onSubmit }, renderField(strings.passphrase, { ...passphraseAttributes, autofocus: true })),
    h('details', {}, h('summary', {}, strings.forgotPassphrase), h('p', {}, strings.forgotPassphraseHint), h('code', {}, session.home)),
  ];
}
