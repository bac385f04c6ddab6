// Fields that several of the member's forms share.

import { InputError, renderField, renderForm, renderSelect } from '../shared/controls.js';
import { getLanguage } from '../shared/locale.js';
import { showToast } from '../shared/page.js';
import { nameAttributes } from './api.js';
import { savePreferences } from './store.js';
import { strings } from './strings/index.js';
/** @import { FormValues } from '../shared/controls.js' */

const minPassphraseLength = 10;

export const passphraseAttributes = /** @type {const} */ ({
  name: 'passphrase', type: 'password', required: true, autocomplete: 'current-password',
});

export function renderNewPassphraseFields() {
  const attributes = { type: 'password', required: true, autocomplete: 'new-password' };
  return [
    renderField(strings.newPassphrase, { ...attributes, name: 'passphrase' }, strings.newPassphraseHint),
    renderField(strings.repeatPassphrase, { ...attributes, name: 'repeated' }),
  ];
}

/** @param {FormValues} values */
export function readNewPassphrase(values) {
  const passphrase = values.getText('passphrase');
  if (passphrase.trim().length < minPassphraseLength) throw new InputError(strings.shortPassphrase(minPassphraseLength));
  if (passphrase !== values.getText('repeated')) throw new InputError(strings.differentPassphrases);
  return passphrase;
}

export function renderLanguageSelect() {
  return renderSelect(strings.language, getLanguage(), [['en', 'English'], ['es', 'Español']], (language) => savePreferences({ language }));
}

/**
 * @param {string} label
 * @param {{defaultValue: string, required?: boolean}} attributes
 * @param {(name: string) => Promise<unknown>} saveName
 */
export function renderNameForm(label, attributes, saveName) {
  return renderForm(
    { submitLabel: strings.save, isInline: true, resetsAfterSubmit: true,
      onSubmit: (values) => saveName(values.getText('name')).then(() => showToast(strings.changeSaved)) },
    renderField(label, { ...nameAttributes, ...attributes }));
}
