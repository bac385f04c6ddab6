// What follows a restore: the confirmation and the gaps in a history. Also the change of passphrase.

import { openFormDialog, renderBanner, renderButton, renderField } from '../shared/controls.js';
import { formatTime } from '../shared/locale.js';
import { showToast } from '../shared/page.js';
import { isolateText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { readNewPassphrase, renderNewPassphraseFields } from './fields.js';
import { state } from './state.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
/** @import { Gap, History } from './api.js' */

/** The links stay paused until the confirmation even after a move, because its file can be restored twice. */
export function renderRestoreBanner() {
  const { profile, links } = state.overview;
  if (profile.restored_from && profile.is_moved) {
    return renderBanner('success', `${strings.moveArrived} ${strings.moveArrivedHint(formatTime(profile.restored_from))}`,
      renderButton(strings.finishMove, () => applyChange('confirmRestore', {}), { class: 'button small' }));
  }
  return profile.restored_from &&
    renderBanner('warning', strings.confirmRestoreHint(isolateText(profile.name), links.filter((link) => link.is_paused).length),
    renderButton(strings.confirmRestore, () => applyChange('confirmRestore', {}), { class: 'button small' }));
}

/** @param {History} history Its gaps are grouped by the index of the message that follows their start, or else by the message count. */
export function groupGaps({ gaps, messages, has_earlier, has_later }) {
  const groups = Map.groupBy(gaps, ({ start }) => {
    const following = messages.findIndex(({ time }) => Date.parse(time) > Date.parse(start));
    return following < 0 ? messages.length : following;
  });
  if (has_earlier) groups.delete(0);
  if (has_later) groups.delete(messages.length);
  return groups;
}

/** @param {Gap} gap */
export function renderGap({ kind, start, end }) {
  return h('li', { key: `gap-${kind}-${start}`, class: 'divider gap' }, strings.gaps[kind](formatTime(start), formatTime(end)));
}

export async function openPassphraseDialog() {
  await openFormDialog(strings.changePassphrase, {
    submitLabel: strings.save,
    onSubmit: (values) => callMethod('changePassphrase',
      { passphrase: values.getText('current'), new_passphrase: readNewPassphrase(values) })
      .then(() => showToast(strings.changeSaved)),
  },
  h('p', {}, strings.changePassphraseHint),
  renderField(strings.currentPassphrase, { name: 'current', type: 'password', required: true, autocomplete: 'current-password' }),
  renderNewPassphraseFields());
}
