// Editing a message, deleting it for everyone, and its earlier versions, each of which can be reported.

import { confirmAction, openFormDialog, renderField } from '../shared/controls.js';
import { formatTime } from '../shared/locale.js';
import { openDialog } from '../shared/page.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { renderPreview, summarizeMessage } from './message_summary.js';
import { openReportDialog, renderReportButton } from './report_dialog.js';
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

/** @param {Message} message */
export async function reportDeletedMessage(message) {
  const versions = await callMethod('listMessageVersions', { id: message.id });
  await (versions.length > 1 ? showVersions(message, versions) : openReportDialog(versions[0]?.id ?? message.id));
}

/** @param {Message} message */
export async function openVersionsDialog(message) {
  await showVersions(message, await callMethod('listMessageVersions', { id: message.id }));
}

/**
 * @param {Message} message
 * @param {Message[]} versions
 */
function showVersions({ id, direction }, versions) {
  const renderVersion = (/** @type {Message} */ version) => h('li', { key: version.id, class: 'stack compact' },
    h('div', { class: 'row' }, h('small', { class: 'grow' }, formatTime(version.time)),
      direction === 'in' && renderReportButton(version.id)),
    h('p', { class: 'evidence' }, renderText(summarizeMessage({ ...version, is_deleted: false }))));
  return openDialog(strings.versions, () => (findMessage(id)
    ? h('ol', { class: 'stack versions' }, versions.toReversed().map(renderVersion)) : h('p', {}, strings.errors.not_found)));
}
