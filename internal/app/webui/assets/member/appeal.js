// A suspended member's appeal. The entry limits the calls, so the page asks for its state only on a click.

import { renderBanner, renderButton, renderField, renderForm } from '../shared/controls.js';
import { formatTime } from '../shared/locale.js';
import { openDialog, renderPage } from '../shared/page.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { state } from './state.js';
import { strings } from './strings/index.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { Appeal } from './api.js' */

export function renderReinstatement() {
  const dismissBanner = () => {
    state.isReinstated = false;
    renderPage();
  };
  return state.isReinstated && renderBanner('success', strings.appealStates.reinstated, [
    renderButton(strings.readAppealAnswer, () => openAppealDialog().then(dismissBanner), { class: 'button small slow' }),
    renderButton(strings.dismiss, dismissBanner, { class: 'button small' }),
  ]);
}

export async function openAppealDialog() {
  let appeal = await callMethod('getAppeal', {});
  /** @param {FormValues} values */
  const onSubmit = async (values) => {
    appeal = await callMethod('submitAppeal', { text: values.getText('text') });
    renderPage();
  };
  void openDialog(strings.appealTitle, (onCancel) => (appeal.can_submit
    ? renderForm({ submitLabel: strings.sendAppeal, onSubmit, onCancel },
      renderField(strings.appealLabel, { name: 'text', rows: 6, required: true, autofocus: true }, strings.appealHint))
    : renderAppeal(appeal)));
}

/** @param {Appeal} appeal */
function renderAppeal({ state: appealState, text, answer, submitted_at, decided_at }) {
  const time = decided_at ?? submitted_at, shownText = answer || text;
  return [
    h('div', { role: 'status' }, renderBanner(appealState === 'upheld' ? 'warning' : 'success', strings.appealStates[appealState])),
    time && h('small', {}, formatTime(time)),
    shownText && h('p', { class: 'evidence' }, renderText(shownText)),
  ];
}
