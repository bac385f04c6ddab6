// Editing a message, deleting it for everyone, and its earlier versions, each of which can be reported.

import { InputError, openConfirmation, openFormDialog, renderCheckbox, renderField } from '../shared/controls.js';
import { formatTime } from '../shared/locale.js';
import { openDialog } from '../shared/page.js';
import { CallError } from '../shared/rpc.js';
import { renderText } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { describeDeletion, renderPreview, summarizeMessage } from './message_summary.js';
import { chooseAndReport, isReported, renderReportButton } from './report_dialog.js';
import { openSendDialog } from './send_dialog.js';
import { findShownMessage, followMessage } from './shown_messages.js';
import { applyChange } from './store.js';
import { strings } from './strings/index.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { Message } from './api.js' */
/** @import { MessageQueuer } from './send_dialog.js' */

/** Moderation accepts a report for this long after its reportable_until. */
const reportGraceMs = 2 * 24 * 3600_000;

/** @param {string} id A message of followMessage. Returns '' while its text may be shown. */
function describeRemoval(id) {
  const message = findShownMessage(id);
  if (!message) return strings.errors.not_found;
  return message.is_deleted ? describeDeletion(message) : '';
}

/** @param {Message} message */
export function openEditDialog(message) {
  const { id, conversation_id: conversationId, text: previousText } = message;
  /** @type {(values: FormValues, queueMessage: MessageQueuer) => Promise<void>} */
  const onSubmit = async (values, queueMessage) => {
    const text = values.getText('text');
    if (describeRemoval(id)) throw new InputError(describeRemoval(id));
    if (!text.trim()) throw new InputError(strings.blankEdit);
    if (text !== previousText) await queueMessage(() => callMethod('editMessage', { id, text }));
  };
  const attributes = { name: 'text', rows: 2, class: 'growing', defaultValue: previousText, required: true, autofocus: true };
  return followMessage(message, () => openSendDialog(strings.editMessage, { conversationId, submitLabel: strings.save, onSubmit },
    () => (describeRemoval(id) ? h('p', {}, describeRemoval(id)) : renderField(strings.kinds.text, attributes, strings.editHint))));
}

/**
 * @param {Message} message
 * @param {'deleteMessage' | 'deleteForEveryone'} method
 */
export function confirmDeletion(message, method) {
  const { id } = message;
  void followMessage(message, () =>
    openConfirmation(strings[method], strings[`${method}Hint`], () => applyChange(method, { id }), () => renderPreview(id)));
}

/**
 * Returns the ID of the version that has the file, if that can be reported. The report of an edit holds only the caption.
 * @param {Message[]} versions
 */
function listFileVersionIds([first]) {
  return first?.attachment && Date.parse(first.reportable_until ?? '') + reportGraceMs > Date.now() ? [first.id] : [];
}

/**
 * Returns whether the member sent the reports. An edit's report holds only its text, so the member first chooses among the versions.
 * @param {string[]} ids Those of messages.
 */
export async function reportMessages(...ids) {
  const histories = await Promise.all(ids.map((id) => callMethod('listMessageVersions', { id })));
  if (histories.every((versions) => versions.length === 0)) throw new CallError('listMessageVersions', 'not_found', 'no version is left');
  const plainIds = histories.filter((versions) => versions.length === 1).flat().map(({ id }) => id);
  const edited = histories.filter((versions) => versions.length > 1 && !versions.every(({ id }) => isReported(id)));
  const byImportance = [...edited.flatMap((versions) => [...versions.slice(0, 1), ...versions.slice(-1)]), ...edited.flat().reverse()];
  return chooseAndReport([...plainIds, ...byImportance.map(({ id }) => id)], async () => {
    const chosenIds = edited.length > 0 ? await chooseVersions(edited) : [];
    return chosenIds && [...edited.flatMap(listFileVersionIds), ...chosenIds, ...plainIds];
  });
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
    h('fieldset', { class: 'stack compact versions' }, h('legend', {}, strings.versionsToReport), versions.map(renderChoice),
      listFileVersionIds(versions).some((id) => !isReported(id)) && h('small', {}, strings.fileVersionHint))));
}

/** @param {Message} version */
function renderVersionText(version) {
  return h('span', { class: 'evidence' }, renderText(summarizeMessage({ ...version, is_deleted: false })));
}

/** @param {Message} message */
export async function openVersionsDialog(message) {
  const { id, direction } = message;
  const versions = await callMethod('listMessageVersions', { id });
  const renderVersion = (/** @type {Message} */ version) => h('li', { key: version.id, class: 'stack compact' },
    h('div', { class: 'row' }, h('small', { class: 'grow' }, formatTime(version.time)),
      direction === 'in' && renderReportButton(version.id, undefined, listFileVersionIds(versions))),
    renderVersionText(version));
  await followMessage(message, () => openDialog(strings.versions, () => (describeRemoval(id)
    ? h('p', {}, describeRemoval(id)) : h('ol', { class: 'stack versions' }, versions.toReversed().map(renderVersion)))));
}
