// Making reports. Each holds one message, however many the member sends in one step.

import { openFormDialog, renderBadge, renderBanner, renderButton, renderCheckbox, renderDefinitions } from '../shared/controls.js';
import { formatTime } from '../shared/locale.js';
import { showToast } from '../shared/page.js';
import { renderEncodedText, renderEvidence, renderFingerprint } from '../shared/text.js';
import { h } from '../shared/vendor/preact.js';
import { callMethod } from './api.js';
import { renderReportedFile, renderUploadChoice } from './report_copy.js';
import { state } from './state.js';
import { openView, refreshState } from './store.js';
import { strings } from './strings/index.js';
/** @import { FormValues } from '../shared/controls.js' */
/** @import { Methods, Report } from './api.js' */

/** @type {Report['category'][]} The most urgent is first. */
export const categories = ['threat', 'harassment', 'spam', 'other'];

/** @param {Report['category'][]} choices The last is the default. */
export function renderCategories(choices) {
  return h('fieldset', { class: 'categories' },
    h('legend', {}, strings.category),
    choices.map((value) => renderCheckbox(strings.categories[value],
      { type: 'radio', name: 'category', value, defaultChecked: value === choices.at(-1) })));
}

/** @param {string} messageId */
export function isReported(messageId) {
  return state.overview.reports.some(({ id }) => id === messageId);
}

/**
 * @param {string} id
 * @param {string} className
 */
export function renderReportButton(id, className = 'button small danger') {
  return isReported(id) ? renderBadge(strings.reported) : renderButton(strings.report, () => openReportDialog(id), { class: className });
}

/**
 * Returns whether the member sent the reports.
 * @param {string[]} ids Those of messages, names or requests.
 */
export async function openReportDialog(...ids) {
  const items = await Promise.all(ids.filter((id) => !isReported(id)).map(async (id) =>
    ({ id, ...await callMethod('previewReport', { id }) })));
  if (items.length === 0) {
    openView('reports');
    return false;
  }
  const senders = [...new Set(items.map(({ preview }) => preview.sender))].filter((sender) => !state.overview.blocked.includes(sender));
  /** @param {FormValues} values Submitting a report again changes nothing, so the member can repeat this after a refusal. */
  const onSubmit = async (values) => {
    for (const { id, evidence, preview } of items) {
      const report = await callMethod('submitReport', { id, evidence, preview, category: values.getText('category') });
      if (values.has('upload') && report.copy_state === 'waiting') await callMethod('uploadReportCopy', { id: report.id });
    }
    for (const member of values.has('block') ? senders : []) await callMethod('setBlocked', { member, is_enabled: true });
    await refreshState().catch(() => {}); // The reports are saved. The event stream reports a lost connection.
    return true;
  };
  const deadlineMs = Math.min(...items.map(({ preview }) => Date.parse(preview.reportable_until)));
  const describeDeadline = deadlineMs > Date.now() ? strings.reportableUntil : strings.reportWindowEnded;
  const isSingle = items.length === 1;
  const submitLabel = isSingle ? strings.sendReport : strings.sendReports(items.length);
  const isSent = await openFormDialog(strings.reportTitle, { submitLabel, isDestructive: true, onSubmit },
    !isSingle && renderBanner('warning', strings.severalReportsWarning),
    h('div', { class: 'stack compact report-preview' },
      h('h3', {}, strings.reportPreview),
      items.map(renderReportedItem),
      h('small', {}, `${strings.reportPrivacy} ${describeDeadline(formatTime(deadlineMs, 'date'))}`)),
    renderCategories(categories),
    items.some(({ preview }) => preview.attachment_kind) && renderUploadChoice(),
    senders.length > 0 &&
      renderCheckbox(senders.length > 1 ? strings.alsoBlockAll(senders.length) : strings.alsoBlock, { name: 'block' }, strings.blockHint));
  if (isSent) showToast(state.status?.is_suspended ? strings.reportHeld : strings.reportQueued);
  return Boolean(isSent);
}

/** @param {Methods['previewReport'][1]} item */
function renderReportedItem({ preview, name, text }) {
  return [
    text && renderEvidence(text),
    renderDefinitions([
      [strings.attachment, renderReportedFile(preview)],
      [strings.name, name && renderEncodedText(name)],
      [strings.sender, renderFingerprint(preview.sender)],
      [strings.sentAt, formatTime(preview.time)],
      [strings.kind, strings.kinds[preview.kind]],
    ]),
  ];
}
