// The forms that open a profile: join, restore and unlock.

import { renderBrand, renderButton, renderField, renderForm } from '../shared/controls.js';
import { focusElement, renderPage, showToast } from '../shared/page.js';
import { CallError, postRequest } from '../shared/rpc.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod, nameAttributes } from './api.js';
import { loadSession } from './events.js';
import { readNewPassphrase, renderLanguageSelect, renderNewPassphraseFields } from './fields.js';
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

/** @param {Session} session */
export function renderSetup(session) {
  const step = session.phase === 'locked' ? 'unlock' : isRestoring ? 'restore' : 'join';
  const renderStep = { unlock: renderUnlock, restore: renderRestore, join: renderJoin }[step];
  return h('main', { class: 'setup stack' },
    renderBrand('Hush'),
    h('p', { class: 'tagline' }, strings.tagline),
    h('div', { key: step, class: 'card stack' }, renderStep(session)),
    renderLanguageSelect());
}

function renderJoin() {
  /** @param {FormValues} values */
  const onSubmit = (values) => callMethod('join', {
    invite_code: values.getText('invite'), name: values.getText('name'), passphrase: readNewPassphrase(values),
  }).then(loadSession);
  return [
    h('h1', { tabIndex: -1 }, strings.joinTitle),
    renderForm({ submitLabel: strings.join, onSubmit },
      renderField(strings.inviteCode, { name: 'invite', class: 'code', rows: 2, required: true, placeholder: 'hush-invite-…' }, strings.inviteCodeHint),
      renderField(strings.yourName, { ...nameAttributes, required: true }, strings.yourNameHint),
      renderNewPassphraseFields()),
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
