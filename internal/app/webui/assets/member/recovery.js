// What follows a restore: the confirmation and the gaps in a history. Also the change of passphrase.

import { openFormDialog, renderBanner, renderButton, renderField } from '../shared/controls.js';
import { html } from '../shared/dom.js';
import { formatTime } from '../shared/locale.js';
import { showToast } from '../shared/page.js';
import { isolateText } from '../shared/text.js';
import { callMethod } from './api.js';
import { readNewPassphrase, renderNewPassphraseFields } from './fields.js';
import { state } from './state.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
/** @import { Gap, History } from './api.js' */

export function renderRestoreBanner() {
  const { profile, links } = state.overview;
  return profile.restored_from && renderBanner('warning', strings.confirmRestoreHint(isolateText(profile.name), links.filter((link) => link.is_paused).length),
    renderButton(strings.confirmRestore, () => applyChange('confirmRestore', {}), { class: 'button small' }));
}

/**
 * Returns the gaps that start just before the message at index, or after the last message if index is their count.
 * @param {History} history
 * @param {number} index
 */
export function renderGaps({ gaps, messages, has_earlier, has_later }, index) {
  /** @param {Gap} gap */
  const findIndex = ({ start }) => {
    const following = messages.findIndex(({ time }) => Date.parse(time) > Date.parse(start));
    return following < 0 ? messages.length : following;
  };
  const isOutsideWindow = (index === 0 && has_earlier) || (index === messages.length && has_later);
  return gaps.filter((gap) => !isOutsideWindow && findIndex(gap) === index).map(({ kind, start, end }) =>
    html.li({ key: `gap-${kind}-${start}`, class: 'divider gap' }, strings.gaps[kind](formatTime(start), formatTime(end))));
}

export async function openPassphraseDialog() {
  await openFormDialog(strings.changePassphrase, {
    submitLabel: strings.save,
    onSubmit: (values) => callMethod('changePassphrase', { passphrase: values.getText('current'), new_passphrase: readNewPassphrase(values) })
      .then(() => showToast(strings.changeSaved)),
  },
  html.p({}, strings.changePassphraseHint),
  renderField(strings.currentPassphrase, { name: 'current', type: 'password', required: true, autocomplete: 'current-password' }),
  renderNewPassphraseFields());
}
