// Editing a message, deleting it for everyone, and its earlier versions, each of which can be reported.

import { InputError, confirmAction, openFormDialog, renderCheckbox, renderField } from '../shared/controls.js';
import { formatTime } from '../shared/locale.js';
import { openDialog } from '../shared/page.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { renderPreview, summarizeMessage } from './message_summary.js';
import { isReported, openReportDialog, renderReportButton } from './report_dialog.js';
import { findMessage } from './state.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { Message } from './api.js' */

/** @param {Message} message */
export function openEditDialog({ id, text: previousText }) {
  /** @param {FormValues} values */
  const onSubmit = async (values) => {
    const text = values.getText('text');
    if (text !== previousText) await applyChange('editMessage', { id, text });
  };
  const attributes = { name: 'text', rows: 2, class: 'growing', defaultValue: previousText, required: true, autofocus: true };
  return openFormDialog(strings.editMessage, { submitLabel: strings.save, onSubmit },
    renderField(strings.kinds.text, attributes, strings.editHint));
}

/** @param {Message} message */
export function confirmDeletionForEveryone(message) {
  const deleteMessage = () => applyChange('deleteForEveryone', { id: message.id });
  confirmAction(strings.deleteForEveryone, strings.deleteForEveryoneHint, deleteMessage, renderPreview(message));
}

/**
 * Returns whether the member sent the reports. An edit's report holds only its text, so the member first chooses among the versions.
 * @param {string[]} ids Those of messages.
 */
export async function reportMessages(...ids) {
  const histories = await Promise.all(ids.map((id) => callMethod('listMessageVersions', { id })));
  const plainIds = ids.flatMap((id, index) => (histories[index]?.[1] ? [] : histories[index]?.[0]?.id ?? id));
  const edited = histories.filter((versions) => versions.length > 1 && !versions.every(({ id }) => isReported(id)));
  const chosenIds = edited.length > 0 ? await chooseVersions(edited) : [];
  return chosenIds ? openReportDialog(...chosenIds, ...plainIds) : false;
}

/** @param {Message[][]} histories The versions of each message. */
function chooseVersions(histories) {
  /** @param {FormValues} values */
  const onSubmit = async (values) => {
    const ids = values.getAll('version').map(String);
    if (!histories.every((versions) => versions.some(({ id }) => ids.includes(id)))) throw new InputError(strings.chooseVersion);
    return ids;
  };
  const renderChoice = (/** @type {Message} */ version) => renderCheckbox(renderVersionText(version),
    { name: 'version', value: version.id, disabled: isReported(version.id) },
    [formatTime(version.time), isReported(version.id) && strings.reported].filter(Boolean).join(' · '));
  return openFormDialog(strings.reportTitle, { submitLabel: strings.continueReport, onSubmit }, histories.map((versions) =>
    h('fieldset', { class: 'stack compact versions' }, h('legend', {}, strings.versionsToReport), versions.map(renderChoice))));
}

/** @param {Message} version */
function renderVersionText(version) {
  return h('span', { class: 'evidence' }, renderText(summarizeMessage({ ...version, is_deleted: false })));
}

/** @param {Message} message */
export async function openVersionsDialog({ id, direction }) {
  const versions = await callMethod('listMessageVersions', { id });
  const renderVersion = (/** @type {Message} */ version) => h('li', { key: version.id, class: 'stack compact' },
    h('div', { class: 'row' }, h('small', { class: 'grow' }, formatTime(version.time)),
      direction === 'in' && renderReportButton(version.id)),
    renderVersionText(version));
  await openDialog(strings.versions, () => (findMessage(id)
    ? h('ol', { class: 'stack versions' }, versions.toReversed().map(renderVersion)) : h('p', {}, strings.errors.not_found)));
}
